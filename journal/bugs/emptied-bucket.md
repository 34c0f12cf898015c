# An emptied bucket denied replays, and needed two commands

**`slow-wipe-unnoticed`.** Tools delete the mark first, and a host puts it back while the bucket still has a batch. Only that host watched the batch, in memory, and every
5 s. The watch is now in the roster of format 2, most hosts hear of it before the mark is put back, and a denial looks for the batch first.
Test: `a_bucket_that_is_emptied_slowly_denies_nothing_though_hosts_restart_or_die`.

**A batch from after the emptying brought the mark back,** if the host had not seen the mark since its first batch. Seeds found that. A proof must now be from before the mark was last
seen, and a host looks as soon as it hears of its first batch. We first tried the first batch that a host hears of, and then that of every host. Seeds broke both, with a host that had been cut off.
They also broke a single watch, which a later one replaced. Test: `a_batch_from_after_a_bucket_was_emptied_does_not_bring_its_mark_back`.

**The feed ended on the listing of an emptied bucket,** when too few hosts had told their heads. Such a listing is now followed by a look at the mark.

**`second-accept`.** After the move, a running host still knew the lost batch as its stream's head, and named it in its next batch. The known issue blamed only the second, but the head held up the feed's end
whichever host wrote next. A host now does what a restart would: it forgets its heads and gaps, and begins a new stream. Dropping the name within the same stream would have let a reader skip a batch that exists.
Test: `one_command_accepts_an_emptied_bucket_whichever_host_announces_the_next_match`.
