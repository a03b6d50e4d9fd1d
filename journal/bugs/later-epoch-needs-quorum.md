# A read by a certificate of a later epoch needed a quorum

**Found by** an independent test of the clients.

**Symptom.** With more than f validators down, `get --certificate` and Alt-DA's `/get` failed after their timeout if the reader had not seen the certificate's epoch. A second attempt succeeded at once.

**Cause.** The reader waited for a quorum in one epoch, although the first validator had supplied the amendment, which verifies itself.

**Fix.** `Reader::fetch_epoch` ends once the epoch is known. Only the verdict that an epoch has not begun still needs a quorum.

**Cost.** None.

**Test.** `a_certificate_of_a_later_epoch_verifies_without_a_quorum`.
