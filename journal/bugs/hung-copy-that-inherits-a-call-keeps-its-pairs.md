# A hung copy that inherited a call kept its pairs

An independent tester, a model, killed one of three shared copies while another's database hung. The hung copy inherited a call, and all the calls on its own pairs expired beside a sound copy.

The gateway looked only at a copy's oldest run, and excused the copy if that was [inherited](../dead-copies.md). It now goes by the oldest run in hand that is not.

The cost is that a slow call moves again if its heir also gets a slow call of its own, and votes on nothing else. A copy with an inherited call in every hand is still excused.

The test is `TestAnInheritedCallExcusesNoOtherRunInHandW5`.
