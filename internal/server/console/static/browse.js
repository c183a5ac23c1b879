// The pages of a repository. Each is drawn from its address alone, so any address can be shared:
//
//   /OWNER/NAME/tree/REF/PATH, /blob/REF/PATH and /commits/REF/PATH, where the slashes of REF are escaped
//   /OWNER/NAME/commit/ID, /compare/BASE...HEAD, /branches, /queue/BRANCH and /change/ID?branch=BRANCH
//
// The parts of an address stay escaped, since a file's name need not be UTF-8.

import { api, call, post, root } from "./api.js";
import { diff, listing, visible } from "./code.js";
import { bytes, element, table } from "./draw.js";

const [, owner, name, view, ...rest] = location.pathname.slice(root.length).replace(/\/$/, "").split("/");
const slug = `/${owner}/${name?.replace(/\.git$/, "")}`;
const home = root + slug;
const ours = `repos/${encodeURIComponent(slug.slice(1))}`;
const query = new URLSearchParams(location.search);
const page = parseInt(query.get("page")) || 1;

export const isRepoPage = Boolean(name);
export const isLive = view === "queue";

const gitHub = (path, accept) => call(`v3/repos${slug}${path}${path.includes("?") ? "&" : "?"}page=${page}`, accept);
const decode = (binary) => new TextDecoder().decode(Uint8Array.from(binary, (c) => c.charCodeAt(0)));
const plain = (escaped) => decode(unescape(escaped));
const parameter = (escaped) => escaped.replace(/[+&;]/g, encodeURIComponent);
const link = (href, text) => element("a", { href }, visible(text).replaceAll("\n", "␊"));
const commitLink = (id) => element("a", { href: `${home}/commit/${id}`, class: "id" }, id.slice(0, 8));
const bar = (...parts) => element("div", { class: "bar" }, ...parts);
const title = (...parts) => element("h2", {}, ...parts);
const note = (...parts) => element("p", {}, ...parts);
const when = (time) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
const pager = (more) => bar(page > 1 ? link(`?page=${page - 1}`, "Previous") : "", more ? link(`?page=${page + 1}`, "Next") : "");

// A link names a branch in full, since a tag of the same name would come first.
const HEADS = "refs/heads/";
const short = (ref) => plain(ref).replace(/^refs\/heads\//, "");

function crumbs(ref, path) {
  return title(link(`${home}/tree/${ref}`, short(ref)),
    ...path.flatMap((part, i) => [" / ", link(`${home}/tree/${ref}/${path.slice(0, i + 1).join("/")}`, plain(part))]));
}

async function files(trunk) {
  const [ref = trunk, ...path] = rest;
  const read = () => gitHub(`/contents/${path.join("/")}?ref=${parameter(ref)}`, "application/vnd.github.object");
  const { body, more } = await read().catch((error) => (error.status === 404 && rest.length === 0 ? {} : Promise.reject(error)));
  if (!body) return [note(visible(`${short(trunk)} is empty: nothing has been pushed to it yet.`))];
  const actions = [link(`${home}/commits/${ref}/${path.join("/")}`, "History")];
  if (body.download_url) {
    const rawOf = ({ download_url }) => new URL(download_url).pathname + new URL(download_url).search;
    const raw = link(rawOf(body), "Raw");
    raw.onclick = (event) => { // The address is signed for a few minutes only.
      event.preventDefault();
      read().then((now) => location.assign(rawOf(now.body)), (error) => alert(error.message));
    };
    actions.push(link(`${home}/blob/${new URL(body.download_url).searchParams.get("ref")}/${path.join("/")}`, "Permalink"), raw);
  }
  const wasFollowed = body.type === "file" && body.path !== plain(path.join("/")) && !body.path.includes("\ufffd");
  const followed = wasFollowed ? note(visible(`A symbolic link to ${body.path}, which is shown.`)) : "";
  return [bar(crumbs(ref, path), ...actions), followed, content(body), pager(more)];
}

function content(file) {
  if (file.type === "dir") {
    const entries = file.entries.toSorted((a, b) => (b.type === "dir") - (a.type === "dir"));
    return table(["Name", "Size"], entries.map(({ name, type, size, sha, html_url }) => [
      html_url ? link(new URL(html_url).pathname, type === "dir" ? `${name}/` : name) : visible(`${name} @ ${sha.slice(0, 8)}`),
      type === "dir" || !html_url ? "" : bytes(size),
    ]), "There are no files.");
  }
  if (file.type === "submodule") return note(visible(`A submodule: ${file.submodule_git_url ?? ""} at ${file.sha}`));
  if (file.encoding === "none") return note(`This file of ${bytes(file.size)} is too large to show.`);
  if (file.type === "symlink") return note(visible(`A symbolic link to ${file.target}`));
  const binary = atob(file.content);
  return binary.includes("\0") ? note(`A binary file of ${bytes(file.size)}.`) : listing(decode(binary));
}

function commits(list) {
  return table(["Commit", "Subject", "Author", "When"], list.map(({ sha, commit }) => [
    commitLink(sha), visible(commit.message.split("\n")[0]), visible(commit.author.name), when(commit.committer.date),
  ]), "There are no commits.");
}

async function log(trunk) {
  const [ref = trunk, ...path] = rest;
  const { body, more } = await gitHub(`/commits?sha=${parameter(ref)}&path=${parameter(path.join("/"))}`);
  return [bar(crumbs(ref, path), link(`${home}/compare/${trunk}...${ref}`, "Compare with trunk")), commits(body), pager(more)];
}

async function commit() {
  const { body, more } = await gitHub(`/commits/${rest.join("/")}`);
  return [...drawCommit(body), pager(more)];
}

function drawCommit({ sha, commit, parents, stats, files }) {
  const [subject, ...message] = visible(commit.message).split("\n");
  return [
    bar(title(subject), link(`${home}/tree/${sha}`, "Files")),
    element("pre", {}, message.join("\n").trim()),
    note(visible(`${commit.author.name} <${commit.author.email}>, ${when(commit.author.date)}`)),
    note(`Commit ${sha}`, ...parents.flatMap((parent) => [", parent ", commitLink(parent.sha)])),
    stats ? note(`Lines: ${stats.additions} added, ${stats.deletions} deleted`) : "",
    ...diff(files),
  ];
}

const COMPARED_FILES = 300;

async function compare() {
  const { body } = await call(`v3/repos${slug}/compare/${rest.join("/")}`);
  const isCut = body.files.length === COMPARED_FILES || body.commits.length < body.ahead_by;
  return [
    bar(title(plain(rest.join("/"))), link(new URL(body.permalink_url).pathname, "Permalink")),
    note(`${body.ahead_by} ahead and ${body.behind_by} behind, since `, commitLink(body.merge_base_commit.sha)),
    isCut ? note("At most 250 commits and 300 files are shown.") : "",
    commits(body.commits), ...diff(body.files),
  ];
}

async function branches(trunk) {
  const prefix = query.get("prefix") ?? "";
  const { refs, next } = await api(`${ours}/refs?${new URLSearchParams({ prefix: `refs/heads/${prefix}`, after: query.get("after") ?? "" })}`);
  const search = element("input", { type: "search", placeholder: "starts with…", "aria-label": "Start of a branch's name", value: prefix });
  search.onchange = () => (location.search = new URLSearchParams({ prefix: search.value }));
  return [bar(title("Branches"), search), table(["Branch", "Tip", "", ""], refs.map(({ ref, id }) => {
    const branch = encodeURIComponent(ref);
    return [link(`${home}/tree/${branch}`, short(branch)), commitLink(id), link(`${home}/compare/${trunk}...${branch}`, "Compare"),
      link(`${home}/queue/${branch}`, "Its queue")];
  }), "No branch matches."), bar(next ? link(`?${new URLSearchParams({ prefix, after: next })}`, "Next") : "")];
}

const TONES = { success: "good", landed: "good", pending: "pending" };
const verdict = (state, ...parts) => element("div", { class: TONES[state] ?? "bad" }, ...parts);

function outcome(change) {
  const { state, checks, landed_as, reason, message } = change;
  if (state === "landed") return verdict(state, "landed as ", commitLink(landed_as));
  if (state === "dropped") return verdict(state, visible(`${reason}: ${message}`));
  if (state === "unknown") return verdict("pending", visible(message));
  return element("div", {}, ...checks.map(({ name, state, url, by }) =>
    verdict(state, /^https?:/.test(url) ? link(url, name) : visible(name), ` ${state}`, by ? visible(` by ${by}`) : "")),
  change.held ? verdict("held", visible(change.held)) : "");
}

const changeAddress = ({ commit, branch }) => `${home}/change/${commit}?${new URLSearchParams({ branch })}`;
const REVIEWED_COMMITS = 50;
const EMPTY_FILES = ["e69de29bb2d1d6434b8b29ae775ad8c2e48c5391", "473a0f4c3be8a93681a267e3b1e9a7dcda1185436fe141f7749120a303721813"];

// isShown is false for new content that has no patch. One NUL, or the change's own attributes, can make a script pass for binary.
const isShown = ({ patch, sha, previous_sha }) => Boolean(patch) || sha === previous_sha || EMPTY_FILES.includes(sha);

// review shows one version of a change, and is never redrawn. Only here can it be approved, and only if all of it is shown.
async function review() {
  const at = (path) => `${ours}/queue/${rest[0]}${path}?${new URLSearchParams({ branch: query.get("branch") ?? "" })}`;
  const change = await api(at(""));
  const heading = [bar(title(visible(`${change.subject}, for ${short(change.branch)}`)), commitLink(change.commit)), outcome(change)];
  if (change.state !== "waiting") return heading;

  const parts = [], shown = [];
  let isWhole = change.commits.length <= REVIEWED_COMMITS;
  for (const id of change.commits.slice(0, REVIEWED_COMMITS)) {
    const { body, more } = await call(`v3/repos${slug}/commits/${id}`);
    isWhole &&= !more;
    shown.push(...body.files);
    parts.push(...drawCommit(body));
    if (body.parents.length < 2) continue;
    for (const parent of body.parents.slice(1)) { // A merge may undo what its other parents bring.
      const { body: { files } } = await call(`v3/repos${slug}/compare/${parent.sha}...${id}`);
      isWhole &&= files.length < COMPARED_FILES;
      shown.push(...files);
      parts.push(note("This merge differs from its parent ", commitLink(parent.sha), " as follows."), ...diff(files));
    }
  }
  isWhole &&= shown.every(isShown);

  const button = element("button", { class: "approve" }, `Approve ${change.commits.length === 1 ? "this commit" : `these ${change.commits.length} commits`}`);
  button.onclick = () => post(at("/approvals"), { commits: change.commits })
    .then(({ body }) => button.replaceWith(note("Approved."), outcome(body)), (error) => alert(error.message));
  const offer = isWhole ? button : note("This change is too large to show whole, or has binary files. Fetch it, and approve it with coppice queue approve.");
  return [...heading, ...parts, change.may_approve ? offer : ""];
}

async function queue(trunk) {
  const branch = short(rest.join("/") || trunk);
  const part = async (heading, cursor, ended) => {
    const { changes, next } = await api(`${ours}/queue?${new URLSearchParams({ branch, ended, after: query.get(cursor) ?? "" })}`);
    return [bar(title(visible(heading)), next ? link(`?${new URLSearchParams({ [cursor]: next })}`, "Next") : ""),
      table(["Change", "Subject", "Pusher", "Queued", "Candidate", ended ? "Outcome" : "Checks"], changes.map((change) => [
        commitLink(change.commit), link(changeAddress(change), change.subject || "(no subject)"), visible(change.pusher), when(change.queued),
        change.candidate ? commitLink(change.candidate.commit) : "", outcome(change),
      ]), ended ? "None." : "None. Changes wait only for a branch that requires checks.")];
  };
  return (await Promise.all([part(`Waiting for ${branch}`, "waiting", false), part("Landed or dropped", "ended", true)])).flat();
}

const views = { tree: files, blob: files, commits: log, commit, compare, branches, queue, change: review };

export async function showRepo() {
  const { body: repo } = await gitHub("");
  const trunk = encodeURIComponent(HEADS + repo.default_branch);
  const ref = ([files, log].includes(views[view]) && rest[0]) || trunk;
  document.title = `${repo.full_name} ${plain(rest.join("/"))}`;
  const navigation = document.getElementById("repo-bar");
  if (!navigation.hasChildNodes()) navigation.append(
    title(link(home, repo.full_name)), link(`${home}/tree/${ref}`, "Files"), link(`${home}/commits/${ref}`, "Commits"),
    link(`${home}/branches`, "Branches"), link(`${home}/queue`, "Queue"),
    element("code", { id: "clone" }, `git clone ${location.origin}${home}.git`));
  const [drawn, shown] = [element("div", {}, ...(await views[view ?? "tree"](trunk))), document.getElementById("view")];
  if (drawn.innerHTML !== shown.innerHTML) shown.replaceChildren(...drawn.childNodes); // To redraw would drop the keyboard's focus.
  if (location.hash) location.replace(location.hash); // Its line did not exist when the page loaded.
}
