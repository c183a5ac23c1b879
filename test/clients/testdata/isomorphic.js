// Clones with isomorphic-git: node isomorphic.js DIR URL

const fs = require("fs");
const git = require("isomorphic-git");
const http = require("isomorphic-git/http/node");

const [dir, url] = process.argv.slice(2);
git.clone({ fs, http, dir, url });
