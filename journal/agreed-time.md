# Which time a validator uses for expiry

**Problem.** A validator had two notions of expiry. Comparison and repair used its wall clock. The store used a horizon that followed certificates and never
decreased. Independent tests found six faults in and between the two, three of which lost data (see `bugs/`).

## Comparison, repair and `ready`

| Option | Verdict |
|---|---|
| The own wall clock | Rejected. A clock that is ahead skips live data, and the validator is `ready` without it |
| The store's horizon | Rejected as the only rule. It lags on an idle network, so blobs that the peers have deleted delay `ready` for a retention |
| The median of the sampled clocks | Rejected. Half of the clocks could expire data that readers, who need `q`, still expect |
| The `q`-th highest sample | Rejected. With `f` peers unreachable, one liar sets it to zero, and could restart the comparison at will |
| The latest time on which `q` clocks agree, or else the horizon | Chosen |

The samples are those of the clock monitor, so nothing is added to the wire. The cutoff can decrease. If it does so by more than liars can cause, the
comparison is out of date, as after damage. After a correction of all clocks the samples are stale for some seconds. A first version denied blobs in that
time, which its simulation showed. So a validator whose own clock is behind the agreed time denies nothing.

## Deletion

Deletion cannot be undone, so it needs more: the own clock, the agreed time, a certificate, and a limit that advances at most twice as fast as the monotonic clock.
Completion forgets an expired vote by the same limit.

- The agreed time alone is evidence only on a full disk. Otherwise a restart under wrong clocks would delete data on a network without any write.
- The limit decreases with the agreed time. One that did not would leave a validator that started under wrong clocks unprotected for its whole run. The price
  is that clocks which were all a year behind would delay deletion for a year. So a step counts in full once it has lasted for a retention: by then every earlier promise has been kept.
- Fifteen days of downtime and a restart under clocks that are all 15 days ahead give a validator the same inputs. The limit first started anew at each start, so that
  the first case frees the disk. It now [resumes from the stored time](bugs/restart-bypasses-pace-of-deletion.md) unless the disk is short of space.

The options were compared by argument, and by the cases in `repair_tests/clock_steps.rs`. Nothing was timed.

**Cost.** After a lasting forward step of all clocks, a disk holds up to two retentions of data unless the validator restarts with a full disk. After the horizon decreases, the usage
counters may omit the blobs that had expired and are still stored.
