# A failed read of the next key retired the validator

**Found by** a review of the design, and then shown by a test. If `validator.key.next` could not be read when its rotation took effect, the validator stored its retirement and exited with 0. Its next start was a loss of locks.

**Cause.** Every error of that read meant "no such key".

**Fix.** Only a missing directory entry means that. After any other error, a validator whose current key has lost the seat does not enter the epoch, and tries again with its next fetch of the amendments. A start fails with the file's error.

**Cost.** A replaced validator with an unreadable `validator.key.next` runs until its operator stops it or removes that file.

**Test.** `a_rotation_waits_until_the_next_key_is_readable`.
