# The request header

**Problem.** A validator must admit a frame before it reads the payload. It knew only the length and the connection, so it guessed: a frame of at least 512 bytes
counted as a proposal, and a gateway's frames were charged to one of its apps. It could not prefer finishing a block to starting one. A later change of the validator set
also needs each request to name its epoch. Adding any of this afterwards would cost another upgrade of all processes at once.

**Choice.** A request's header has a class, an app index and an epoch, and grows from 13 to 20 bytes. A response's shrinks to 12, since its flags were always 0.
One function derives the class and the app from a `Request`. The client uses it to fill the header, and the server to refuse a payload that contradicts it.

| Way to name the app | Bytes | Result |
|---|---|---|
| Its id | 32 | Needs no state, but adds 90 bytes to a block's three requests: 0.6% of a nominal fragment |
| The position of its authentication on the connection | 2 | Frames are encoded before their connection exists, and a refused or repeated authentication would shift the positions |
| **An index that the client assigns in its `Authenticate`** | 2 | The same on every reconnection. Chosen |

The server records an index only once the authentication is accepted, and allows one for each app. Otherwise a client could fill a table of 65,535 entries on each connection.
A request of an app without an index still reaches the session, whose refusal names the cause, such as an invalid grant.

The epoch is checked after admission, like a malformed payload. Skipping the payload instead would let a client send bytes that nobody is charged for, and closing
the connection would keep a lagging client from fetching the amendments on it.

A request id of 4 bytes would have kept the header at 16. It was rejected: the saving is 0.1% of a block, and an id that wraps needs a check against the pending calls.

Admission uses the class ([memory-pool.md](memory-pool.md)). The byte counts above are calculated, not measured.
