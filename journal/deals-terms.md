# Deals' terms

## The problem

A deal promised that its legs end alike, even if the source lies. It did not promise that they were about the same thing. Each leg saw its own payload and the others' addresses, and only the source could compare the payloads.

The trade example showed it. With the bank served by a worker, a sale whose legs named shipment B-2 at the port and the carrier, and C-3 at customs, was executed. B-2 was released, and customs had never heard of it.
`TestABankThatLiesGetsNoShipmentReleasedOnAnothersPermit` now tells nine such lies.

## Where the terms go

Every word about a deal names the hash of its manifest. Whatever that hash covers, legs already agree on it or do not commit. So terms need no new word or round, and the models in `spec/` stand as they are.
The options below were compared by reading the code. Only the last was built.

| Option | For | Against |
|---|---|---|
| Apps repeat a field in each payload | No change | No leg can check the others' payloads, which is the problem. |
| Legs see each other's payloads | No new field | Customs would learn the price. |
| A salted hash in the manifest, and the terms beside each leg's payload | Terms of any size, which a proof can hide | A salt, a check, and a second record at each leg. The outcome and the listings lack the terms, and a proof's reader must get them elsewhere. |
| **The terms in the manifest** | Every record, listing and proof that has the manifest has them. | They are written again with a leg's record, and travel with each question, so they must be small. A proof cannot hide them. |

The first plan was the salted hash. It lost because an app can build it from the winner, by putting a salted hash in the terms, while the reverse takes code in every layer.
The limit of 1 KiB is that of a timer's payload, and about the size of the largest manifest without terms. A deal without terms has the bytes and the hash that it had.

## A service must say that it reads them

Showing the terms is not enough. Suppose that the port's contract checks them, and customs still runs one from before there were any. A lying bank gives terms that suit the port, customs prepares without looking, and the loss is back.
The port counts on a check that it cannot see. So a contract, a worker or a connector refuses terms until it says that it reads them. That covers a worker's deferral, whose completion would prepare the leg, and a source's `Propose`, which would otherwise lend its name to terms that it never vetted.

Ferry cannot tell whether the check is any good. It can only make sure that nobody takes part by accident.

## No older program drops them

| Older program | What it does |
|---|---|
| The source's gateway | It would ignore a new field of `Call`, and save the deal without terms. So the API takes terms as the call's own payload, which that gateway refuses beside legs. They get the forms of text and JSON for nothing, and PostgreSQL needs no new column in `ferry.calls`. |
| A leg's ledger under rules 6 | It has not named the feature, so an honest source refuses the deal. To that ledger a liar's manifest is malformed, in either program. |
| Another leg of that deal | A question carries the manifest, and would get its asker frozen. So a leg does not vote until all the others have named the feature. |
| A leg's gateway or worker | It casts a plain vote, and the leg fails with `no_terms`. |
| A reader of verdicts | It fails at a mark that it does not know, where it would have taken the terms for a payload. |

## What it costs

The feature changes what ledgers tell each other under rules 7, so most digests in `rules-7.txt` changed. None of rules 5 or 6 did.

Verdicts carry the terms as well as offers do. A PostgreSQL database that was put back reserves a leg again from its verdict alone, and a `reserve` that checks terms would otherwise refuse it and stop the replay.
