# One wrapper for every request

**The problem.** Of 353 recorded bugs, 49 were in budgets, quotas and admission, and mostly code had forgotten a step. Git over HTTP, Git over SSH, pack links, the API's
documents, its streams and forwarded work each admitted, metered, guarded and confirmed in their own way. The API's streams had no budget, and routes that named no repository
never asked whether the node was cut off.

## Where each step went

| Step | Options | Chosen |
|---|---|---|
| Shape | Middleware of `net/http`; one function with a callback for identity | The function. SSH is not HTTP, and each layer of middleware copies the request. |
| Confirm | Once, after the handler; in the writer | The writer, which covers streams and links too. A handler opts out with `MustTell`, so to forget is safe. |
| Meter | A clock or a count of CPU; charges in the stores | The stores. Go cannot tell a goroutine's CPU, and a clock would refuse honest work on a busy node. |
| Panics | A guard in each goroutine, checked by a test; a guard in the call that starts one | The call. A guard remains where the panic must reach a waiter as an error. |

## What it could not take over

- **A swap is not charged in the store.** It may repeat one whose outcome is unknown, and "the budget is spent, and nothing was changed" would then be false. A push pays for each ref before it builds.
- **Memory.** Only the code that has some bytes knows when it lets go of them, so `Hold` and `Release` stay in pairs. So does work that reads nothing, such as a merge.
- **Raw reads of packs** are not metered in their store, only what is looked up or inflated there. Most of the rest is a clone, which goes at its client's pace.
- **Administrators' repairs have no budget.** They push many times in one request, and a push holds some memory until its request ends.
- **The callbacks of `push.Request`.** `Recheck` runs inside the retries of a swap, and the merge queue has one of its own. To gather the others in an interface would only rename them.
  `Strict` went, since it was set exactly when `Sight` was. `PutIndex` saves a plain push a call, and `Received` marks the end of a pack, which over SSH only its parser knows.
  To return `Resent` in the results was begun and undone: a landing reports it too, and would have had to carry it through the queue.

## Cost

Allocations for one command, client included, by `go test ./internal/server/gateway -run XXX -bench Commands -benchmem -benchtime 200x`. Runs of a fetch differ by up to 4.

| Change | Fetch | Push |
|---|---|---|
| Before | 473 | 907 |
| [Counting connections](connections.md) | 473 | 910 |
| The wrapper, whose state is one struct in place of closures | 468 | 904 |
| Charges in the ref store, and guards in the calls that start goroutines | 470 | 907 |
