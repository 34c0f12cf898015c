# `destroyed --machine` did nothing, with status 0, at a host that had just started

**Found by:** an independent test of how a cell heals.

## How it showed

The command said that the cell had no node on that machine, and the cloud's event was lost.

## Cause

It looked the name up once, at a node that knew no machine but its own.

## Fix

A machine has no node only if most hosts answer and every member's machine is known. Otherwise the command asks again for 15 s, reports the machines that it did find, and fails.

## Test

`a_host_that_has_not_heard_its_cell_does_not_say_that_a_machine_has_no_node`.
