# The console approved what it did not show, and showed what it no longer knew

- **Found by** a model testing from outside, in Chromium.
- **How it showed.** A new version of a change slid under the Approve button. Only a change's top commit was linked, and modes and symbolic links did not show.
  With its node dead or paused, the page called the cluster healthy for minutes. Panels kept another repository's data, or the last token's.
- **Cause.** The button was in a list that is redrawn. A failed request left the last drawing in place, and had no time limit.
- **Fix.** A version has its own page, which is never redrawn. It shows each commit, and a merge against each parent. Only there, only if all of it fits, and only to one who may approve, is the button offered,
  and it sends the commits that were shown. A task that fails marks its panels "not known". A refused token loads the page again.
- **Cost.** One more click to approve. A change of over 50 commits, or with a patch that is too long for the API, needs `coppice queue approve`.
- **Left.** The queue of a branch that does not exist says "None". A token in a branch's name is shown whole among the violations.
- **Tests.** `TestAnApproverIsShownAllThatTheClickApproves`, `TestWhatIsNoLongerKnownDoesNotPassForCurrent`.
