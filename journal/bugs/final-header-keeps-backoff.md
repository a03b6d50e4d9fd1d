# A header that became final kept the backoff of its failed completions

An independent test of the protocol found it with four validators. Rival locks kept a hidden state pending for 5 to 12 minutes, and then the app submitted its successor's certificate.
The state stayed unreadable, and a recovering validator was not `ready`, for 128 to over 250 s.

## Cause

The schedule kept a lock's entry when the lock became an ancestor. Its backoff equals the time pending, up to an hour.

## Fix

The backoff is reset at that change, since the locks that refused a pending header do not refuse a final one. It happens once for each header.

## Test

`header_that_becomes_final_loses_its_backoff`, on the schedule alone.
