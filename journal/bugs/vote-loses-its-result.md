# A webhook's vote lost its result

An independent tester, a model, answered with an empty `result` beside `result_base64`, with a misspelt field, and in Latin-1. Each call was executed
with another result than was meant. A vote with a byte order mark was refused until its call stalled.

An empty field now counts as absent, and the mark is dropped. Two results, text that is not UTF-8, and a result under a name in another style are bad answers.
Other unknown fields pass.
`TestAVoteHasTheResultThatWasMeantOrIsNoVote` shows it.
