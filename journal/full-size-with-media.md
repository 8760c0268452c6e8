# The default measurement on separate machines

**Question for separate machines.** With capacity [measured by the media](measuring-with-media.md), does `measured` lead a growing demand on hosts that
lose CPU time, do healthy links keep their limits there, and are an origin's and a site's drops cleared without a stall? On one machine every node loses its CPU time at
the same moment, and 200,000 viewers do not fit. Two fifths of the full size, with the same load on each host, come first.
