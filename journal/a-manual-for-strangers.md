# A manual for strangers

The guides for tenants and operators had about 48,000 words, and their hand-written tables contradicted the code. Reading them against it showed, for example, that:

- modules were said to be in etcd, and are on hosts;
- a slowed guest was said to lose a sixth of its speed, and loses half;
- a server's incomplete replies were said to have 4 MiB, and have 32;
- an upgrade was said to be unable to change the headers that hold credentials, and can;
- "a sixth of all slots free" was the only advice on sizing. With that, `tercet plan` leaves 1,248 of 2,000 guests paused when one zone of three is lost. Our first guess at better advice, a third, still leaves 60. With 44% free it leaves none.

So what can be generated is generated, and what can be run is run. The guides have about 21,000 words. Details of design went to the ends of their entries here, under "Details".

## The reference

| source | for | against |
| --- | --- | --- |
| Searching the C++ for names | Needs no build | Many metrics' names are put together at run time. Not built. |
| A hidden command that prints Markdown | Exact | Adds code to the product for the manual's sake. Not built. |
| Parsing `--help`, and scraping a small cluster | Says what users see. Takes 3 s. | A metric that this cluster never shows is missed. |

We took the last. An option that several commands share is listed once. Limits that are constants, and not options, are still written by hand.

## Diagrams

Debian's theme fetches Mermaid 8 from another host when a page is opened, and Debian has no copy of Mermaid. So the site takes `@mermaid-js/tiny` from npm, which has no dependencies, and gives the blocks a class that the theme ignores.
A mistake in a diagram shows only in a browser, so `make manual` opens each such page in Chromium. It waits by Chromium's virtual time, and passed on two cores beside ten spinning processes.

## The package's links

Shipping the journal and the sources would have kept every link, but the journal is larger than the manual. Links to them become words at installation, in CMake, since building needs no Python.
