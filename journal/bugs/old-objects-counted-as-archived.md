# The manual's sign to delete the old archive came too early

An independent tester, a model, upgraded a ledger whose first blocks were only in its bucket, and then followed the manual: delete the old objects once
`ferry_history_unarchived_blocks` is under 150. The gauge read 15 on every node as soon as `admin upgrade` returned, with nothing written in the new form.
It counted pinned spans until the catalog had a line, and a ledger without empty blocks may not make that line for days.

The gauge now counts only the present form. So under rules 4 it shows the whole history, and `FerryArchiveBehind` fires until the rules are raised.

It had two more ways to run ahead. It read the due spans before the opinions, and could miss a span on its way from one set to the other. And a new disk took every
entered span that its siblings had let go of to be archived, though they might not have written it anew yet. Such a node now needs a sound sibling's word that it has
found the span in the same archive, or else reads the span itself. To read every span in any case would have cost a whole archive's traffic for each new disk.

`TestOldObjectsDoNotCountAsArchived` and `TestANewDiskCountsASpanAsArchivedOnlyIfItOrItsSiblingsHaveFoundIt` show it.
