# The audit filled a caller's half of a route only by chance

`TestPromises` failed now and then with no promise broken, for want of "a caller's half full of bytes".

The call that fills a half goes into its reserve, which is closed to a callee that has calls open. That call went to the desk, which
other stories keep busy. A trace of six such batches showed it refused in all. The callee's half was missed in two of them, because the
till's own half was full of small calls. Each batch now ends both runs with a service that is otherwise idle, the annex. The earlier
calls and the judge are as they were. Three runs filled the caller's half 7 times each, against 3, 3 and 2, and the callee's 6, 6 and
7 times, against 2, 3 and 2.

The test also keeps the load going until a sketch of the history shows every required state. By reading, a sketch could stop its
outcomes a block before its books, so that a settled call seemed to share a window with later ones, and the load ended too soon.
Streams are now read through the books' last entry. The failure itself was not caught again, before or after.

The `--overload` schedule of `experiments/audit-hosts` is unchanged, and still reaches its limit only by chance. Its pipeline stops at
12,000 unanswered calls, which is also its service's share of the gateway, so the queue has little room to grow once it is late.

The new service broke `hosts.py --upgrade`, whose network is planned by the released build: every ledger lacked it. That plan now gets the service before the first start.
