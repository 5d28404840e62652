# A cloned database kept another service's survey

A developer, a model, found it by reading. A database that is put back with `CREATE DATABASE ... TEMPLATE` keeps its rows of `ferry.copies`, and its server has not restarted.
A service whose connector was not yet back passed for surveyed, so another service's trigger could repeat one of its lost calls.

A survey now counts only in the database where it was made. `TestASurveyFromBeforeADatabaseWasClonedClearsNoService` shows it.
A server that is put back with its machine's memory may do the same. That was not tried.
