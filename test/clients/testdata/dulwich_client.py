"""A Git client built on Dulwich: see README.md."""

import sys

from dulwich import porcelain

verb, folder, *args = sys.argv[1:]
if verb == "clone":
    porcelain.clone(args[0], folder, depth=int(args[1]) or None)
elif verb == "fetch":
    porcelain.fetch(folder, "origin", depth=int(args[0]) or None, prune=True, force=True)
else:
    result = porcelain.push(folder, "origin", args or None, mirror=verb == "mirror")
    refused = {ref: reason for ref, reason in (result.ref_status or {}).items() if reason}
    sys.exit(str(refused) if refused else 0)
