# A host that died while it was cut off was never removed

**Found by** the control plane's simulation, in one of 64 seeds that replace a dead machine with no command.

Two hosts were cut off together for longer than `replace_after`, and one of them died. Its last status told the other that it had given up on both partners of one of its groups.
A removal takes that for a sign that a group may be on the dead disk alone, since those partners may have forgotten it. The status never changes again, so `decommission` waited for ever, or until its one witness restarted.

By then every other host had recorded that it shared no group with the dead one, and a host records that only while its disk is in no doubt. That was already enough to excuse their restarts, and now it excuses the status too.
The same status also stood for a sealed replica that is still needed. The register has had its own record of those since format 3.

**Test:** `a_host_that_dies_while_it_is_cut_off_with_another_is_removed_once_that_is_back`.
