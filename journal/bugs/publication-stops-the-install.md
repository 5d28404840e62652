# A publication of all tables stopped the install

An independent tester, a model, installed the schema in a database that publishes all its tables. The table of the version had no key, so PostgreSQL
refused to update it.

It now has one.
`TestTheReleasedSchemaIsMendedWithWorkInEveryQueue` shows it.
