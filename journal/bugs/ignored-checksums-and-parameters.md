# The gateway ignored checksums and parameters that its client relied on

**Found by** a [newcomer's check](../newcomer-check.md).

**Symptom.** A body that contradicted its `x-amz-checksum-*` header was certified. `head?wait=10s` answered at once.

**Cause.** Only the four digest fields of the RFCs were checked, and every unknown query parameter was ignored.

**Fix.** The checksum fields of object stores are checked, as headers or trailers, and an announced trailer must arrive. Their headers for copies and parts get 400.
So do `wait` on a read that cannot wait, and `state_root` on a blob. Refusing every unknown parameter, and every header with "checksum" in its name, was rejected: it
breaks cache keys and proxies' headers for no gain.

**Cost.** The crates `crc` and `sha1`.

**Tests.** `a_body_is_certified_only_if_it_matches_its_declared_digests`, `a_write_needs_its_announced_digest_trailer`, `a_query_parameter_of_another_route_is_refused`.

A review found that `x-amz-trailer`, which S3 clients send instead of `Trailer`, announced nothing. Both now do.
