# Two tests failed now and then

The full CI showed both.

`TestNoRealNodeFollowsARehearsal` waited for a greeting. The order of two nodes' keys says which dials, so with some keys the real nodes dialled both of the rehearsal's at addresses where nobody was. The rehearsal now has the two lowest keys, so that each real node hears both.

`TestDocumentsKeepTheirPromisesWhileProcessesFailUnderLoad` took `IN_USE` to mean that a document stays. But an attempt through a gateway that had failed can take effect later, and the client then also returns `ErrUnknown`. The test now repeats such an erasure until it succeeds. The failed run did not print the error, so that cause is inferred. A refusal without `ErrUnknown` still fails the test if the document goes.
