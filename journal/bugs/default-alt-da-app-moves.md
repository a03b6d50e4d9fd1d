# The default Alt-DA app moved to another tenant

**Found by** an independent test of the gateway.

**Symptom.** After the rollup's directory was moved out and back, `/put` signed with the other app's key and used its quota.

**Cause.** Every scan that listed exactly one directory replaced the default.

**Fix.** The default is chosen once. While that app is absent, `/put` gets 403.

**Cost.** Replacing the only app with another needs a restart before `/put` uses it.

**Test.** `the_default_alt_da_app_does_not_change_while_its_directory_is_moved_out`.
