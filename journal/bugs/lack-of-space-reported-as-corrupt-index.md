# A lack of space in a checkpoint was reported as a corrupt index

**Found by** an independent test of the store. With two free inodes, validators reported a corrupt index, and refused writes until a restart.

**Cause.** Every error without an errno counted as damage. The `tempfile` crate, through which the index replaces its manifest, hides the errno.

**Fix.** The error's kind decides. A hidden errno that has no kind, such as EMFILE, is retried.

**Cost.** None.

**Test.** `a_lack_of_resources_is_no_corruption_although_its_errno_is_hidden`.
