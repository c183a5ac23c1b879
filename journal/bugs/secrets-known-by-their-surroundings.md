# A secret was known by what stood around it

- **Found by** a model testing from outside.
- **How it showed.** `--secrets` took a key in PHP's or Java's strings, a token after a colour code, GitHub's present token, PuTTY's keys and the administrator's first token.
  It refused an old key as new once its quotes or indentation changed, or its file was renamed and edited.
- **Cause.** Lists said what might stand between a key's lines and before a token, and a secret's hash covered those surroundings. Only the same path's earlier versions were searched.
- **Fix.** Any 200 bytes may come before a key's base64, and only short starts must begin a word. The hash is of the token alone, or of a key's first 512 characters of base64.
  After a hit that the file's own past does not explain, all that the commit replaces is searched once. The table has the missing rows.
- **Cost.** A commit that is refused may be searched twice over. A key that is wrapped at under 40 columns is missed, where 32 sufficed.
- **Tests.** `TestQuotingOrIndentingASecretNeitherHidesItNorMakesItNew`, `TestEveryKindOfCoppiceTokenIsFoundWhole`, `TestASecretIsNotNewInAFileThatWasRenamedAndEdited`.
