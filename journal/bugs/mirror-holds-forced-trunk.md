# A mirror held a forced trunk that another administrator had imported

**How it showed.** A model testing 065f5527 from outside found it. It asked for `--allow-force`.

**Cause.** An import left no mark that trunk's rule accepts.

**Fix.** An administrator's lenient push leaves the mirror's mark. A trunk that was imported earlier, or last moved with a writer's token, still needs `--allow-force` once.

**Cost.** Webhooks no longer list the mark among the push options.

**Test.** `mirror-takes-over-from-an-import.txtar`.
