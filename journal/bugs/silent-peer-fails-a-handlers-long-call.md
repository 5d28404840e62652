# A silent peer failed a handler's long call for good

Three independent testers, all models, found it. A peer was out of reach for 15 s at first contact. `ctx.Send` then gave the final error `unsupported`, and a timer's work was dropped.

`refuseStranger` took silence for the lack of the feature.

Under rules 6 a peer that has named no features always gives backpressure. So a long call to a peer under rules 4 now waits where it used to fail. See the story "silent stranger" in `broker/golden`.
