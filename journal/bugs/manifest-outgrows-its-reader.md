# An export could write a manifest that it could not resume from

**Found by** a review of the audit tools' limits.

**Cause.** The manifest grows with the apps, the invalid blocks and the expired ranges. Nothing limited its writing, and it was read like any text file, up to 64 MiB.
By calculation that is about 65,000 apps, or 3 million invalid blocks. Both a resume and `verify-export` then refused the export.

**Fix.** Writing and reading share one limit of 1 GiB. A replay fails before it replaces the manifest with a larger one, so the export stays readable.

**Cost.** `verify-export` can take that much memory for a manifest, and more to parse it.

**Tests.** `an_export_resumes_from_a_manifest_of_over_64_mib`, `a_manifest_is_written_only_up_to_the_limit_of_its_readers`.
