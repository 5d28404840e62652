# The console froze on a quiet route

An independent tester, a model, chose a route on which no call had ended for a minute. The page went on showing its last reading as live.

The server sent null for an empty list, and an error in drawing ended the polling.

The list is now empty. A reading that cannot be drawn turns the page grey, and the next is still fetched.

`TestThePageGoesOnReadingWithAQuietRouteChosen` and `TestThePageSaysWhyItIsNotLiveAndRecovers` failed without the fix.
