# A corrected expiry was ignored

An independent tester, a model, interrupted `token create --expires 2400h`, and ran it with `24h`. That exited 0, and the token lasted 100 days.

Any duration passed for a repeat while the token's pending file was there.

Only a run with the noted arguments is now a repeat. Without approvals nothing is noted, so a repeat counts the duration afresh.

`TestACorrectedExpiryTakesEffect` in `internal/ops/cli` fails without the fix.
