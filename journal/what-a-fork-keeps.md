# What a fork keeps of its parent

## The problem

A test of a ranked season found ten bugs, and eight had one shape. A fork is a new room that applies its parent's turns and none of its notes.
Whatever only the notes said reached it by hand, and something was always forgotten: earlier snapshots, input bytes, the backers' hashes, or the turn at which the fork began.

## The decision

`crates/core/room/src/recording.rs` takes the match's state apart, field by field, and says of each whether the fork keeps it, dates it or begins it afresh. A new field does not compile until it has a place there.

Two seeded tests in `continuations.rs` compare forked with unforked play, through `adjudicate`, in 2,500 pairs of matches. They ask for the same forfeits, and the same verdict on a full match.

## What is meant to differ

The first version of those tests compared everything, and 190 of 300 seeds differed. The dozen that we read had three causes, none of them a bug:

- A player who misses a fork's start is a no-show, which it would not have been in one sitting.
- A forgery excuses nothing that is done in a later sitting, unless the fork took that snapshot over.
- A sitting's ruling blames a liar whom a later reissue would have excused.

The time for pauses also begins afresh. Only the backend can fork, so no player gains it.

## A forgery in the parent

| Option | Why not, or why |
|---|---|
| Leave all that came before `Started` to the parent's ruling | A suspended match has no quitters, and an aborted one has no ruling. So the fork must judge its parent's leavers |
| Add the parent's snapshots to the fork's own | This was our first plan. But a false one excuses every later lie, so a fork that had left the forgers behind would have let a lone cheat say anything |
| The same, marked by having no vouchers | A snapshot whose backers are all second-hand looks the same, and it must excuse the fork's players |
| **A list of their own** | It takes one more remark. Older referees ignore it, and rule as they did |
