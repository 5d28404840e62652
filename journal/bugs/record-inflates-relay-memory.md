# A member's nodes took other members' relays to gigabytes

An independent tester, a model, published a record of eight nodes, each of which answered a survey with 32 million packed zeros. Any answer
could be 32 MiB, a packed number is one byte on the link and eight in memory, and an audit asks all nodes at once.

Each method that a relay calls now has a bound of its own on the answer, which is applied before it is read. An audit keeps only the brief,
and only one with no more ages than heads. The cost is a limit of about a thousand peers in a brief. `TestANodeCannotInflateASurvey` shows it.
