# A node that ran on with a false history stayed ready, and answered

It was a known limit with no test. The other validators were put back on their true data, and this node was never stopped. It answered from its false state until they passed its height, which on an idle
ledger is never. Gateways outvoted it, but it used up the one fault that four validators allow, and `/readyz` said nothing.

A node asked only whether its peers were ahead. Reports now carry the height and time of the last block. Within one history times rise with heights, so a peer whose block is lower and later, or as high and of another time,
has another history. Once over a third of the validators do, the node answers nothing and says why. A false history whose clock ran ahead passes that test, and earlier releases report no time. So it also stops once a quorum signs
at a height well below its own, which a quorum has attested. It cannot tell which history is true, so it does not exit, and it answers again if they come back to its own.

Comparing each report with the node's own block of that height would be exact, but would let a liar make it read old blocks at will. So a false history that is dated ahead, and is within a second's blocks of the true one,
shows only with the true one's next blocks. A node that is cut off from most validators cannot know, and counts as faulty.

It costs some forty bytes in each report. A node may stop answering for a moment if a quorum's reports all reach it over a second later than the blocks.

I saw `TestR15ANodeThatRunsOnWithAFalseHistoryStopsAnswering` and `TestR15ANodeAnswersNothingOnceTheOthersHaveAnotherHistory` fail without the fix.
