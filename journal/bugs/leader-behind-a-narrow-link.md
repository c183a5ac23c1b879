# A leader behind a narrow link held up every push

- **Found by** a model testing from outside.
- **How it showed.** With what one leader of six nodes received shaped to 2 Mbit/s, pushes through the others waited 2.5 to 6.2 s.
- **Cause.** Lag was counted only as a reply came, so the worse the link, the later the verdict. Followers also stopped judging a second after the last commit, and so took a stalled group for an idle one.
- **Fix.** A round in which a ping is overdue counts toward [*very slow*](../slow-leaders.md#lags-that-a-mean-hides). Followers go on judging while their leader lags. A majority must still agree.
- **Test.** `TestAPeerThatOwesAnAnswerIsVerySlowBeforeThatComes`.
