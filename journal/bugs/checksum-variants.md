# Two correct writes got 400, and two checksums were ignored

**Found by** an independent test of the fixes to the gateway and to admission.

**Symptom.** A CRC without its leading zero and `Content-Transfer-Encoding: 8bit` were refused. A wrong `Upload-Checksum` or `x-ms-content-crc64` was certified.

**Cause.** The fix for object stores' checksums compared padded hex only, allowed only `binary`, and matched neither name.

**Fix.** Hex is padded, and `8bit` and `7bit` are accepted. `Upload-Checksum` is checked, and `x-ms-content-crc64` is refused as unsupported.

**Test.** `an_unpadded_crc_matches_and_a_checksum_that_cannot_be_checked_is_refused`.
