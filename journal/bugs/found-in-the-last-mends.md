# Open bugs that checks of the last mends found

Found by: a model's checks of the mends. Each has a script of that name, and is a [known issue](../../README.md#known-issues). The causes and mends are the finder's, from reading. None has a test of the project's own.

| script | how it showed | cause | a possible mend |
| --- | --- | --- | --- |
| `overlap-takes-the-timer-that-requests-await` | Five cards were charged, and their requests got 502. | Only the new program gets stored timers. | Give them to an old one that has open requests. |
