# A call as the save begins

## The problem

`Jobs.a_job_that_is_stopped_in_mid_call_books_every_charge` failed in three whole runs of CI, and never alone: the old Go program "did not save within 30 s". The test was right.

A program with `OnStop` may be told to save at any poll, and Go's runtime polls in the midst of a job's work. A job that had already checked its stop flag then made its next call. Calls are held during a save, since the upgrade may yet be undone, and so the hook waited for a result that could not come. The SDK's comment said that a job "must begin none", which no job can ensure.

There are two windows. In the first, the word to save is in the host's queue, and the goroutine that reads events has not run. In the second, the SDK has read the word, and the job has passed its check.

## What was tried

| option | result |
| --- | --- |
| The SDK refuses calls once it has read the word. | It leaves the first window open. |
| The SDK looks for events before each call. | That look is itself a poll, at which the save can begin. It made the test fail every time, which confirmed the cause. |
| The host refuses every call in a save. | Not built. A hook's own last call is documented to leave once the upgrade stands. |
| The host refuses calls until the word is read, and the SDK refuses other goroutines' calls until the hook returns. | Chosen. |

A refused call was never sent, so nothing is left to book. The SDK sleeps for a millisecond before it returns `ErrStopping`, or a job that tries again at once would keep the hook from running.

Two new cases force one window each, by a poll or a sleep just before the call. Both fail without the change, and the first fails with the SDK's half alone. A third shows that the hook's own call still leaves.

A second reader found that the SDK allocated between taking the word and noting it, where a collection could have let a job run. It no longer does.

A goroutine that the hook itself starts now gets `ErrStopping` too, where its call used to leave after the upgrade. A module that was built with the SDK of 0.3.0 still meets the race, and its upgrade is then undone, as before.
