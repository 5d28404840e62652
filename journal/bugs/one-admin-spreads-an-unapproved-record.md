# One admin could give peers a record that was never approved

A developer, a model, noted it when [readers were shut out](withdrawn-retirement-retires-the-member.md). A proposed record was already signed, so any admin could copy one that was withdrawn, and so could any reader of a Cosmos chain.

Under rules 6 a command now proposes the record with a blank signature. The broker keeps that draft waiting however many have signed it, and makes it when an admin brings the same record with a sound signature.
The command sends that only once it sees enough approvals. If it has ended by then, a repeat drafts the same record, and signs it.

| Option | Judgement |
|---|---|
| Make the unsigned record, and enter the signed one as a second change | It needs no new rule. But it takes two approvals, and meanwhile the ledger has a record that no peer takes. |
| Encrypt the signature for the approvers | Any one of them could still open it. |
| Have peers take a record only with a proof from its ledger | A member could no longer publish new addresses while its ledger is down, and members without a ledger have no proofs. |
| **Approve a draft, and sign last** | Chosen. |

The cost is that a late approval of a record takes effect only when its proposer runs the command again. Rules 5 cannot change, so there the fault stays until the ledger is upgraded.

`TestG1OneAdminCannotSpreadARecordThatWaits` in `internal/ops/cli` and `TestG1TheDraftOfARecordIsMadeOnlyWithItsApprovalsAndThenItsSignature` in `broker` show it.
