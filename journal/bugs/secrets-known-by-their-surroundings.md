# A secret was known by what stood around it

- **Found by** a model testing from outside.
- **How it showed.** `--secrets` took a key in PHP's or Java's strings, a token after a colour code, GitHub's present token, PuTTY's keys and the administrator's first token.
  It refused an old key as new once its quotes or indentation changed, or its file was renamed and edited.
- **Cause.** Lists said what might stand between a key's lines and before a token, and a secret's hash covered those surroundings. Only the same path's earlier versions were searched.
- **Fix.** A program's strings may come between a key's lines, and a token may follow any escape. The first form of that was too loose and too slow: see the three entries named `secrets-rule-`. The hash is of the token alone, or of a key's first 512 characters of base64.
  After a hit that the file's own past does not explain, all that the commit replaces is searched once. The table has the missing rows.
- **Cost.** A commit that is refused may be searched twice over.
- **Tests.** `TestQuotingOrIndentingASecretNeitherHidesItNorMakesItNew`, `TestEveryKindOfCoppiceTokenIsFoundWhole`, `TestASecretIsNotNewInAFileThatWasRenamedAndEdited`.
