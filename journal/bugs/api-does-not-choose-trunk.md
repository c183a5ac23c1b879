# API does not choose trunk

**Found by** a model testing 065f5527 from outside.

**How it showed.** After a first commit by the API, a clone checked out nothing. A `ref set` of main left the stand-in as trunk.

**Cause.** Only pushes by Git settled trunk, and one special case of the API.

**Fix.** Every update through the API settles trunk, except the copy that a rename makes.

**Test.** `TestTheAPIChoosesTrunkAsAPushDoes`.

**Cost.** None once trunk is settled.
