# `accept-loss` force-closed groups beside a destroyed machine

**Found by:** an independent review of the design.

## How it showed

Host 2 was reported as destroyed. Host 3 was down, got `accept-loss`, and returned intact 15 s later. Its matches had been aborted, although that command promises to force-close nothing.

## Cause

The automatic force-close needed two voters gone, but only one of them destroyed. It also passed over other hosts whose loss had only been accepted, though two of those may have the group's true voters.

## Fix

It takes two destroyed voters, and every absent host must be destroyed or removed.

## What it costs

An operator who mixes the two commands must run `accept-damage`, which `health` asks for.

## Test

`an_accepted_loss_does_not_count_as_a_second_destroyed_disk` and `nothing_is_sealed_while_hosts_that_are_only_taken_for_lost_may_have_the_true_voters`.
