# A cloned database kept another service's survey

A developer, a model, found it by reading. A database that is put back with `CREATE DATABASE ... TEMPLATE` keeps its rows of `ferry.copies`, and its server has not restarted.
A service whose connector was not yet back passed for surveyed, so another service's trigger could repeat one of its lost calls.

A survey then counted only in the database where it was made. [A wider rule](return-to-the-old-server-pays-twice.md) has replaced that. `TestASurveyFromBeforeADatabaseWasClonedClearsNoService` shows it.
