# A denied path with brackets was not protected

- **Found by** a model testing c794797d from outside.
- **How it showed.** `app/[id]/page.tsx` could be changed under a rule that named it. So could paths typed with a backslash, a CR or a blank.
- **Cause.** Brackets were only wildcards, and nothing checked for slips.
- **Fix.** Brackets and braces are also tried as text. New slips are refused, and `status` names stored ones.
- **Test.** `FuzzARuleForAPathOrItsFolderProtectsItOrIsRefused`, `TestStatusNamesAStoredRuleOnContentThatGuardsLessThanItSays`.
- **Cost.** Up to ten matches for such a glob.
