# Where the time goes at the whole target

**The question.** Exact listings have never run on separate machines. One machine cannot carry the whole target beside its generator, and it hides the cost of packets.
On 24 machines of four cores, how far are 0.4 and the redesign from the floor, what do the machines spend their time on, and why are the slowest pushes slow?
