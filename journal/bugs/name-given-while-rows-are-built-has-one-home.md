# A name that was given while the rows were built had one home

**Found by** a model testing from outside.

**How it showed.** Three nodes grew to nine while one gateway could not call one set of shards. In a later outage of another set, 5 to 10 of 700 users' pushes were not shown the branch that they had fetched by name.

**Cause.** Until readers believe a layout, a writer of names minded only the first home's failure. The builder had already copied the names, so nothing ever gave that one to its second home.

**Fix.** A name must reach two places of every layout, believed or not.

**Cost.** In that window, a fetch by name fails if the second home and the spare are both out of reach.

**Test.** `TestANameThatIsGivenWhileTheFirstRowsAreBuiltReachesTwoPlaces`.
