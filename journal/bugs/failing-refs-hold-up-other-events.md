# Failing refs held up other events

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Among 2,000 tags that the receiver failed on, a push of main was not tried for 45 s.
- **Cause.** Sixteen failures of any refs were taken for a receiver that was down, and it was then sent about one event a second.
- **Fix.** Only retries are rationed. See [the decision](../webhooks-apart.md).
- **Test.** `TestASoundRefIsSentHoweverManyOthersFail`.
- **Cost.** A dead receiver costs one attempt for each ref, and up to eight retries a second for each outbox.
