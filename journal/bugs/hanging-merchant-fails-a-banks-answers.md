# A hanging merchant failed a bank's answers

Script: `hanging-merchant-fails-a-banks-answers`

Found by: a model's outside check of clients' records against the promises.

**How it showed.** Sixteen stalled responses made a healthy bank's time out.

**Cause.** Each reserved 1 MiB of one room.

**Mend.** Room comes in steps of 128 KiB, 1 MiB and 16 MiB, each once the last is filled, and is shared by origin. While other origins have all of a step, a response's timeout does not run.

**Test.** `ResponsesThatStallAtOneOriginKeepNoOthersFromBeingRead`, `AResponseDoesNotTimeOutWhileOtherOriginsHaveAllTheRoom`

**Cost.** With many origins a guest can hold three times each step's places, and there is one more step. Enough stalled origins still fill a step: five can for responses of over 1 MiB. Others' results then come late, even after their timeouts.
