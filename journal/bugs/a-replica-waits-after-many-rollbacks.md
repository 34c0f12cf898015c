# A replica goes on waiting for a host after many rollbacks

**State:** fixed. **Found by:** the simulator, as seed 1110002937 of `--mix plain,forget`.

## How it showed

After fourteen wipes and rollbacks in a cell of eight, one replica was still recovering when the run ended. It waited for host 2, which its log does not name as a member. The seed fails at 6a5aa35d too.

## Cause

An independent review traced it. Host 2 had been rolled back to a blank register, while host 7 ran on another cell's directory. A blank host took the founding of the first
register that reached it, which was host 7's. From then on host 2 was a stranger to its own cell, and a survey that needed every host never ended.

## Fix

A blank host joins a founding only if more hosts show it than any other (`host/joining.rs`). On one host's word it does so only once every host that may be running has been heard,
and half of the cell is. We first asked for most of the cell, but then a new host could not join a cell of three that had only one host running.
Hosts now answer a blank one's status with their register, so that the wait costs no more than it must.

## Test

`a_wiped_host_does_not_join_the_cell_of_a_foreign_directory_that_speaks_first`. `a_cell_becomes_whole_after_many_rollbacks_of_one_host` plays the seed, which other changes had already moved.

## Cost

A blank host stays blank while it hears one host of each of two cells, or one host and under half of its own.
