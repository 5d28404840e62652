# A return to the old server paid twice

An independent tester, a model, moved a database with two services to another cluster, where a trigger paid as one of them. It then pointed the connectors back at the old server, which had never stopped.
The other service's connector started first, and the trigger paid again as that one.

**Cause.** The first service's dead row of `ferry.copies` still said that its survey was over. Only a service's own copies evict such a row.

**Fix.** Another service counts as surveyed only if it has been at work, with no suspect, since the asking copy began. That also covers a clone, so the check of the database's number is gone.

**Cost.** A copy that connects while another service's connector is stopped sends no drawn key until that is back. Before, that took a restart of the server.

**Test.** `TestASurveyByACopyThatHasSinceStoppedClearsNoService`.
