// A Git client built on isomorphic-git: see README.md. It has no SSH.

const fs = require("fs");
const git = require("isomorphic-git");
const http = require("isomorphic-git/http/node");

async function run(verb, dir, ...args) {
  const depth = Number(args.at(-1)) || undefined;
  if (verb === "clone") return git.clone({ fs, http, dir, url: args[0], depth });
  if (verb === "fetch") return git.fetch({ fs, http, dir, depth, tags: true, prune: true });
  for (const refspec of args) {
    const [ref, remoteRef] = refspec.replace("+", "").split(":");
    await git.push({ fs, http, dir, ref: ref || "main", remoteRef, force: refspec[0] === "+", delete: !ref });
  }
}

run(...process.argv.slice(2));
