# A late approval undid a later change

An independent tester, a model, approved changes out of order. One brought back a replaced record key, one removed a node that had become the only validator, and one put `block_ms` back.

Only five kinds of change had a basis.

Every kind now has a subject. Under rules 6, making a change lapses those that wait with its subject, and under rules 5 `admin approve` refuses them. `admin pace` also sends only the fields that it was given. Two harmless changes to one thing must now be proposed in turn. [Late approvals](../late-approvals.md) has the design.

`TestEveryVerbFinishesOnceAndOutdatesItsRival` in `internal/ops/cli` fails without the fix.
