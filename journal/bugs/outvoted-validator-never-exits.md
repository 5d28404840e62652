# A validator that was outvoted late never exited

An independent tester, a model, had one validator execute a block differently while another was down. Long after the other three had attested that block, it still said that no quorum had, and its siblings counted it as signing.

**Cause.** A dispute ended the node's loop, and left its links open.

**Fix.** The loop goes on. The node reports that it does not sign, keeps asking for the attestation, and exits if one comes. It also keeps the blamed service's name in the file `blamed`, since no node could work that out again after a restart. **Cost:** none.

**Tests.** `TestAValidatorThatIsOutvotedLateExitsAllTheSame`, and the restart in `TestValidatorsThatSplitKeepTheirDataAndComeBack`.
