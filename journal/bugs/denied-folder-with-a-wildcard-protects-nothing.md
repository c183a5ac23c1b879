# A denied folder with a wildcard protected nothing

- **Found by** a model testing c794797d from outside.
- **How it showed.** `--deny-path '**/.github'` was taken, and its files could be changed.
- **Cause.** Folders were compared as text, and only whole paths as globs.
- **Fix.** The library matches the glob, all beneath it, and for a link each leading part.
- **Test.** `TestAGlobCoversWhatItsAuthorMeant`, `TestWhatIsTakenPassesTheJudgeAndWhatIsRefusedFailsIt`.
- **Cost.** Stored rules guard more: `ci/*` covers `ci/deep/a`.
