# An app of the fourth release could not read a later network file

An independent tester, a model, named a ledger's `sites` after the upgrade to the fifth release, as its steps advise. `client.Open` in an app of `31ec329` then failed with `unknown field`.

**Cause.** The client reads the file as strictly as a node does. The fifth release added three fields, and no step told apps.

**Fix.** A client that is already built cannot be changed, so that release's section of the changelog now has the step: rebuild first. This release adds no field.

**Test.** `TestTheLastRelease/knows_every_field_of_the_network_file` in `harness/upgrade` fails if one is added.
