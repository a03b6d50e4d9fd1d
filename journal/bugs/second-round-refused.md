# A completer's second round was refused, and stopped its other completions

Seeds 1876 and 2702 of the simulation found it, before any release had it. A validator never became `ready`.

## Cause

A new limit gave each peer votes for one header at one timestamp a second. A completer whose first round lacks a fragment runs a second at once, and took a fresh timestamp for it.
All voters answered `Overloaded`. That read as an outage and paused every completion for 2 s, after which the same header was first again.

## Fix

The second round keeps the first one's timestamp. If a quarter of the vote window has passed, it waits out the limit and takes a fresh one.

## Test

`a_header_that_needs_an_upload_after_its_first_round_is_completed`.
