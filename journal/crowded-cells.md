# Clients stay in a cell that is slow all over

**The questions, written before the run.** One machine cannot show how real hypervisors steal time, nor what a client costs across a tunnel.
On 20 two-core machines at the league's full share: do clients stay when their edge's peers have been slow too, what does that do to the commands' p99, and how late are such machines' beats?
