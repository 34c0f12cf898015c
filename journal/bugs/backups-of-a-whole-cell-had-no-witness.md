# Backups of a whole cell had no witness

**State:** fixed for cells with a bucket. **Found by:** an independent review of the known issues.

**How it showed.** Every host rebooted on a backup, and the cell took that for a power cut. Turns changed for a player who returned late, and a revoked pass was welcomed again.

**Cause.** Only a restart marker and the other hosts remembered how far a disk had come, and all of those had gone too.

**Fix.** Each host records its synced age in the cell's bucket, and reads it when it starts. [witness.md](../witness.md) has the design, and the cases that stay open.

**Tests.** `backups_of_every_disk_stop_their_group_though_no_player_returns`, `backups_of_every_disk_go_unnoticed_only_without_a_bucket` and
`backups_of_every_disk_are_exposed_though_all_have_rebooted_and_no_player_returns`.

**Cost.** One write every 2 s for a busy host, in format 3. After a power cut, groups wait up to 5 s for a bucket that is down.
