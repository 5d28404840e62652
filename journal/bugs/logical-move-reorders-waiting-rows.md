# A logical move reordered the rows that waited

An independent tester, a model, moved a database by logical replication, which carries no sequence. New rows got lower ordinals than those that
waited, and overtook them.

A sequence that gives a low number now first passes the outbox's highest.
`TestRowsThatWaitKeepTheirTurnWhenTheSequenceBeginsAgain` shows it.
