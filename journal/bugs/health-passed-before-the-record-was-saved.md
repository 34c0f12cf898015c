# `health` passed before a refilled host had saved its record

This was the known issue `two-wipes`. A host that had been wiped or restored reported no problem once it was whole in memory, while its record still said that its disk was old. If it lost power then,
it came back as old, and the next host's wipe counted as a second fault. The feed waited for `accept-archive`, though nothing was lost.

The host now has a problem until its record says that its folder is whole. The run on real processes that first showed the symptom was not repeated, so it may have had another cause too.

Test: `a_host_may_lose_power_and_another_its_disk_as_soon_as_health_has_passed`.
