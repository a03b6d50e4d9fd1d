# Confirming old certificates saturated the peers of a rebuilding validator

Found by the [promise check at nominal load](../promise-check-after-0.3.md).

**Symptom.** Three amendments followed within 30 s, and one changed the retention. While 11 and then 33 validators rebuilt, each of the others went from 700 to 20,000 disk reads a second, and its machine from 1.6 to 2.4 busy cores.
A rebuild restored 10 fragments a second instead of 2,500, and had not finished after 240 s. With 33 validators abstaining, writes took 0.9 s each.

**Cause.** A rebuilding validator accepts a certificate that is two epochs old only once f + 1 peers confirm it. After any change of the retention, a peer must state the epoch of its copy.
The index did not have it, so each confirmation read the certificate from the log, which bypasses the page cache. The polls then outlasted `HEDGE_DELAY`, so they asked all 99 peers instead of 34.
With a retention of 14 days, any network that has changed it and has had two amendments would meet this in every rebuild.

**Fix.** The index stores each certificate's epoch beside its location. An entry from format version 4 has none, and still takes a read if the retention has changed.

| One of 10 validators rebuilds about 17,000 blocks, after two changes of the retention | Read calls of its peers |
|---|--:|
| Before | 115,123 |
| After | 40,180 |

Each figure is one run. The rest is mostly the download of the certificates and fragments. The run at nominal load has not been repeated.

**Cost.** Two bytes in the index for each certificate.

**Tests.** `the_epoch_of_a_certificate_takes_no_read_of_the_log`, and `the_fixture_opens_whole_with_its_index_and_without` for the entries of version 4.
