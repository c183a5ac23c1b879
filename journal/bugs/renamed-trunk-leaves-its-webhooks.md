# A renamed trunk left its webhooks behind

**Found by.** A model reading 065f5527.

**How it showed.** A webhook with `--prefix main` heard nothing of trunk after `repo rename-trunk`.

**Cause.** A rename carried over trunk's rule, and no other setting that names it.

**Fix.** A webhook that names trunk exactly gains the new name, in the same change of the catalog. Credentials do not: one may open several repositories, a minted one cannot be edited, and a rename should give no one a branch. They are refused at the new trunk, which their holders see.

**Cost.** With such a webhook, a rename waits for the feed.

**Test.** `TestAWebhookIsWidenedOnlyPastTheEarlierEvents`.
