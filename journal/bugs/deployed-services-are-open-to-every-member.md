# Services on real hosts were open to every member

An independent tester, a model, made a network with `init --hosts --service`. Another member's call was executed with no grant.

`init` gave every service the callers `*`, and the token `app` every service.

With `--hosts`, such a service now has no callers, and `app` covers only the services that the command made. Limiting it to `echo` would have left those services with no token. `echo` stays open, since it is how operators try a route.

`TestServicesOnHostsStartClosed` in `internal/ops/cli` fails without the fix.
