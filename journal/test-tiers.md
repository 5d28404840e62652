# Two tiers of tests, and turns for networks

The README's `go test ./...` failed both times that it was tried on 56d5d291. It took 140 minutes of CPU, and nothing capped its
networks, so tests spent their time limits waiting for a core. On one core, no test of `gateway` failed at `-parallel 3`, while 13 and 4
failed in two runs at `-parallel 32`.

**Turns.** A test's claim is a locked file, whose length is its count of processes. A test waits once, and its claim then grows without
waiting, so a second network cannot deadlock. The head of the queue goes on after a minute in any case, since a parent with a turn may
need one of Go's parallel places, which waiting tests hold. So the cap is not strict. Twelve processes for each core is an estimate, and no
other value was tried.

**Tiers.** One list sets `-run` or `-skip` for each package, from the same pattern in both tiers. These options were weighed and not built:

- Build tags on files, or a call in each test, would touch hundreds of files.
- `-short` would make the long tier the default.
- Go's test cache does not see an environment variable that is read before the tests start, so one tier could pass on the other's result.

Compiling the 129 test binaries one by one took 4 minutes 20 seconds on four cores, once. So the quick tier has few real networks.
