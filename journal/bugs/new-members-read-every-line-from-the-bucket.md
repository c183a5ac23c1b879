# With a bucket, a cluster is not healthy within 30 s of a join (open)

- **Found by** `make faults ONLY=bucket`, by the rule `recovery`, with 18,000 refs.
- **How it shows.** Three nodes joined three. After 30 s, three members were still building their tables of commits, and callers' rows were still being built. Nothing was at risk.
- **Cause.** A new or wiped member reads the roots of every line itself. In stacks from an earlier build of 24 s in that run, all 64 of its readers waited for the bucket, which shared the cores. The rows were not traced.
- **A lead.** Copy the table from another member, or read through the shared cache.
- **Test.** Only the command above shows it.
