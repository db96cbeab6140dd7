# Cuts in the register

**The problem.** Marks order the copies of one register only while every leader has had all confirmed changes. A leader that goes on from a copy in S3 has not, and yet its new term outranks the surviving folders. A script on real processes lost a guest and a withdrawal that way in 3 runs of 3.

**The options.** Only the last was built.

- Compare origins as sets. The surviving copy's origins are a subset of the new register's, just as those of any outdated copy are, so this cannot tell the two apart.
- Give the new register a wholly new origin. Every outdated copy would then be merged as a foreign one, and would bring back deleted records.
- Have the archiver refuse, and say so. That needs the same detection, and would leave a set a member short for good after a double loss in one site.
- Record the mark at which the new register left the old line, and merge only a copy that went past it. The record is one more origin, so no message or stored format changes.

**What went wrong on the way.** At first a merged register kept its own line. It then had a cut in that very line, which counted against its own earlier copies, so each claim would have led to another. A test over all triples of eight kinds of copy found that. A merge of two lines now begins a new one.

A first plan let the side with the cut keep its tokens. But either side can have withdrawn what the other grants, and no common ancestor is at hand to say which. So both sides' tokens are void.

**What it does not cover.** A new etcd that finds a majority of vouching folders makes no cut. See [the open bug](bugs/a-drill-on-copied-folders-hides-the-real-ones.md).
