# A webhook connector without its file missed a rollback

An independent tester, a model, lost the connector's file when the service's only call had expired. The new connector began at the present, and a
reservation was never freed. It had asked only for calls that were executed or deferred.

It now asks for any.
`TestAFileThatIsCutOrLostHidesNoRollback` shows it.
