# A record could rename another member's relay, and so slow it

An independent tester, a model, had one member run `admin relay add` with the key of another member's relay. With no other relay up, calls went from 0.2 s to 5 s and stayed
there, and `status` named a relay that had never run. With an unused key they stayed at 0.2 s. The last release does the same.

**Cause.** A node named each delivery's carrier by the last entry that listed its key. If that name ranked higher, the relay took its own deliveries for those of a better relay.
It stepped back after each, and counted a false alarm, which doubled its next wait.

**Fix.** A relay gives its name in a stream's first request. The node uses it if the registry lists it with the caller's key, so only a key's holder chooses.
Refusing such a record would change blocks' results, and let a member shut out a relay by listing its key first.

**Cost.** One more field in `CarryRequest`. Earlier programs ignore it or leave it out, so the fix needs both the relay and its node to be upgraded.

`TestAMemberCannotRenameAnothersRelayByListingItsKey` fails without the fix.
