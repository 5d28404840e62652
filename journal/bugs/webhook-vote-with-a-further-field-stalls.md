# A vote with no result and a field of its own stalled its call

An independent tester, a model, answered with an empty result and a `request_id`, as the fifth release allowed. Every unknown field was taken for a misspelt result.

Only a result's own name in another style now counts as one, and only if it has content. A result under any other name is ignored, as in the fifth release.
`TestAVoteHasTheResultThatWasMeantOrIsNoVote` shows it.
