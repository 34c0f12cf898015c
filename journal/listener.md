# One set of guards for every HTTP port

## The problem

The API gained its guards one bug at a time. `ironfield store` and `ironfield dev` were written later, on plain accept loops,
and independent tests found the API's old bugs in them again.

## The API's fixed bugs, checked against the other ports

| The API's bug | The store | `dev` | WebTransport |
|---|---|---|---|
| A caller with no key took gigabytes | Had it, by forms and by long heads | Had it, by bodies and by connections | Had it, by hang-ups |
| A few addresses displaced every other caller | Had no bound at all | Had no bound at all | Has places for each address |
| A retired key kept its connections | Had it, and could finish a write | Had it | Has no key |
| A node sent its key to any address | Its client followed redirects | Lent its key | Dials nobody |
| Answers that nobody read filled the memory | Streams from files, and only to a key | Streams from a host, which limits them | Has 16 KiB for a connection |
| Callers filled the log | Had it | Logs no request | Had one line for a connection |

The export listens on no port. It followed redirects, and took pages of any size.

## What is shared, and what is not

`server/listener` has the accept loop, the choice of which connection makes way, the limits on a head and on the time without a key,
and the line for public files.

The API alone keeps its rations, its shares for each key and its timeout for a reader that stalls:

- The rations protect the API's one thread, which carries calls between nodes too. The store answers a stranger once, and hangs up.
- Every key of the store is a host's, so there is nobody to be fair to.
- A host passes a download on at its caller's pace, and its kernel holds megabytes. So a slow but steady reader would look stalled to the store.

Two of the API's numbers did not suit the store. With 1,024 descriptors the API has 32 connections, of which 16 may have no key,
while one host opens up to 96 to the store at once. So the store has the share of descriptors that a node gives to players, and 1,024 places for newcomers.
