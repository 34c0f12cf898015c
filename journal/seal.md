# Seal a group that may have lost a turn

## The problem

After `accept-loss` or `accept-damage`, a group went on from the best log that was left, and its matches kept their ids. A disk that
returned then held a second history, so the two had to be ranked. Eras did that, by the date of the operator's command. Each pass of
reviews found another way for dates to mislead, and each fix added a rule: lineages, logged losses, a logged time for every second of
play, disputes, forgiven incarnations. Five wrong answers were still open, and none had a fix, since no server can check a clock.

An independent review also showed that going on forks by itself. Forcing new members committed the survivor's whole log, so a deposed
leader's unsaved turn 30 was served, though the players had got another turn 30.

## The options

| Option | Outcome |
|---|---|
| More rules for ranking | Five passes had not converged |
| Leases, so that a lost host falls silent | The hosts that an operator gives up may be the majority, and go on renewing each other |
| Five replicas | Makes the loss rarer, and removes no wrong answer |
| End the match with an `Ended` turn | Reuses a turn's number, which is a fork |
| **Never close another turn** | Chosen. Nothing is ranked, since every replica's committed turns are a prefix of one history |

## The rules

1. `accept-damage` adds a stopped group to a set in the register, which only grows. A replica of such a group leaves Raft whenever it turns
   up, applies what it knows to be committed, and archives ended matches as usual and live ones as prefixes.
2. `accept-loss` never seals. Two whole logs are an ordinary majority, and go on after a hold. A lost voter counts as in doubt, so a wiped
   disk beside it stops the group.
3. A loss is final in a group once that has recovered without the host. The host's log is then taken for a wiped one. Before that, hearing
   the host withdraws the loss, so a mistyped id costs nothing.
4. A survey that no majority vouches for calls for a hold, in a new term. Answers and votes carry that term.

A sealed key group is replaced, and [hands its keys on](bugs/a-seal-forgot-keys-that-a-disk-had.md).

The price is that a group which had in fact lost nothing is cut off too, if its hosts cannot show that. It used to go on with every turn.

## What we got wrong on the way

- **Refusing every host that a survey had not heard.** A learner is never asked, so it would have been marked while it ran. Once promoted,
  its log would have been refused, and one wiped disk would have stopped the group. Only lost voters are marked, since their new incarnation
  must hear every voter before it takes part. A replica that is taking part is never refused.
- **Forgetting what else eras did.** They also kept names apart: a term and an index name an entry, and a term and a count name a segment.
  Beside an unnoticed backup, an absent host may have used the very terms that the group takes next. Deleting a refused host's segments
  would have missed one that has lost its log and kept its files. So a recovery without some host skips up to a million terms.
- **Drawing that number at each replica.** The three then came back in different terms, the election went to the wrong one, and a story that
  expects the group at home within five seconds failed. It is now a hash of the incarnations that answered.
- **Letting any stopped replica seal.** One that was replaced while it was cut off takes two lost hosts for a lost majority, though the group
  plays elsewhere. A group counts as stopped only if no leader has announced itself for two seconds.
- **Refusing `accept-loss` until format 2 is in use.** A dead host keeps the cell in format 1, so neither could come first. The command is now
  refused only while an old build is heard, lost hosts hold no format back, and a group acts on the loss once format 2 is in use.
- **A new cell's first three seconds.** It used format 1, which has no holds, and one founded by `init` used it for ever.

## What stays

A reboot beside a dead host still waits for an operator, and a backup still passes if no player who had the later turns returns during the
hold. [The known issues](../docs/known-issues.md) give the two executions for each.
