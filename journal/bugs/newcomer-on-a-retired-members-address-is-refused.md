# A newcomer could join where nobody could approve it

An independent tester, a model, joined on a retired member's ports. Every `member approve` then failed.

A network file keeps every member's first addresses, and may have none twice.

`join` now refuses an address in a retired member's record. Allowing it twice would have made files that the release before cannot load. `join` cannot see an address from which a member has moved.

`TestNobodyJoinsAtARetiredMembersAddress` in `internal/ops/cli` fails without the fix.
