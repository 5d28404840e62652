# A deal committed with a leg that was prepared after the deadline

An independent tester, a model, found it. An officer prepared a deferred leg 125 ms late, and eight deals of ten committed.

Both the leg and the source left the deadline to an appointment, which comes at the next whole second or later.

Under rules 6 each looks at its clock. The leg can no longer be completed, and a vote that reaches the source late ends the deal as expired. Nothing is slower. See the story "prepared too late" in `broker/golden`.
