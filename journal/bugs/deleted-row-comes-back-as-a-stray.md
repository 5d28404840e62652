# A row that was deleted as it ended came back as a stray

An independent tester, a model, killed a connector whose app deletes ended rows. Settled payments became strays, and entering them again debited them
twice. Each outcome had come from the stream and from a look-up, and the second found no row.

An outcome that was looked up is never a stray, and it is queued only after the stream has passed its block.
`TestARowThatIsDeletedAsItEndsIsNoStray` shows it.
