# JavaScript ignored a listener's veto

Script: `javascript-ignores-a-listeners-veto`

Found by: a tester.

**How it showed.** `event.preventDefault()` threw unseen, and `dispatchEvent` said to go on. `new Response("declined", 402)` was a 200. And `fetch` ignored its signal while the stream of its body stalled.

**The cause.** `Event` had only what abort signals need, options were not checked to be an object, and a call listened to its signal only once its body was whole.

**The mend.** Events can be cancelled and stopped, such options are refused, and the signal also ends the wait for the body.

**The test.** `vetoes` and `optionsThatAreNoObject` in `test_what_is_standard_gives_the_same_as_in_node`, and `test_a_call_whose_body_stalls_can_be_aborted`.

**The cost.** None that can be measured.
