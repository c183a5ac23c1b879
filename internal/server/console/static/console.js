import { api, root } from "./api.js";
import { isLive, isRepoPage, showRepo } from "./browse.js";
import { CHART_POINTS, bytes, chart, element, levels, number, table } from "./draw.js";

const HEADS = "refs/heads/";
const $ = (id) => document.getElementById(id);
const show = (id, ...nodes) => $(id).replaceChildren(...nodes);
const short = (ref) => ref.replace(HEADS, "");
const state = (text, good) => element("span", { class: good ? "good" : "bad" }, text);

const samples = [];
let chosen; // the ref whose packs and history are shown
let isSignedIn = false;

const problems = new Map(); // by task
const sleep = (milliseconds) => new Promise((wake) => setTimeout(wake, milliseconds));

// attempt runs a task, and reports whether it worked. Until it next does, its error is shown, and its panels say that they
// are not known, since what they had may no longer be so.
async function attempt(task, ...panels) {
  try {
    await task();
    problems.delete(task);
  } catch (error) {
    problems.set(task, error.message);
    for (const id of panels) show(id, state("not known", false));
    if (error.status === 401) askForToken(error.message);
  }
  show("problem", [...new Set(problems.values())].join(" "));
  return !problems.has(task);
}

async function repeat(task, milliseconds, ...panels) {
  for (; sessionStorage.token; await sleep(milliseconds)) {
    if (!document.hidden) await attempt(task, ...panels);
  }
}

// insist tries a task until it has worked once.
async function insist(task) {
  while (sessionStorage.token && !(await attempt(task))) await sleep(2000);
}

function link(repo, ref) {
  const button = element("button", {}, short(ref));
  button.onclick = () => choose(repo, ref.replace("refs/for/", HEADS));
  return button;
}

function choose(repo, ref) {
  chosen = { repo, ref };
  show("packs-title", `Packs of ${short(ref)} in ${repo}`);
  show("log-title", `History of ${short(ref)} in ${repo}`);
  for (const id of ["packs", "log"]) show(id);
  attempt(showRef, "packs", "log");
}

async function showActivity() {
  const now = await api("activity");
  if (samples.push(now) > CHART_POINTS) samples.shift();
  show("rates", ...chart(samples, { pushes: "pushes", fetches: "fetches", refused: "refused" }));
  show("waits", ...chart(samples, { p50: "push_p50", p99: "push_p99" }));
  // Most single seconds have no landing in them.
  const landings = samples.reduce((sum, sample) => sum + sample.landings, 0) / samples.length;
  show("queue", `${number(now.queued)} waiting, ${number(landings * 60)} landing a minute`);
  show("hot", table(["Ref", "Tries/s", "Moves/s"],
    now.hot_refs.map((hot) => [link(hot.repo, hot.ref), number(hot.attempts), number(hot.moves)]), "No one is pushing."));
  show("slowest", table(["Credential", "Id", "Longest wait, ms", "Request"],
    now.slowest.map((c) => [c.name, c.id, number(c.longest), c.request]), "No one is asking."));
  show("heaviest", table(["Credential", "Id", "Requests/s", "Work/s"],
    now.heaviest.map((c) => [c.name, c.id, number(c.requests), bytes(Math.round(c.work_bytes))]), "No one is asking."));
}

async function showStatus() {
  const status = await api("status");
  show("health", state(status.health, status.health === "healthy"));
  show("advice", ...(status.advice ?? []).map((sentence) => element("p", {}, sentence)));
  show("nodes", table(["Node", "Zone", "Roles", "State"],
    status.nodes.map((node) => [node.name, node.zone, node.roles, state(node.state, node.state === "ready")])));
  show("groups", table(["Group", "Leader", "Slots", "Size", "Health"], status.groups.map((group) => [
    group.name, group.leader ?? "", group.slots || "", group.bytes ? bytes(group.bytes) : "", state(group.health, group.health === "healthy"),
  ])));
}

async function showRefs() {
  const [repo, typed] = [$("repo").value, $("search").value];
  const prefix = typed.startsWith("refs/") ? typed : HEADS + typed;
  const page = await api(`repos/${encodeURIComponent(repo)}/refs?limit=50&prefix=${encodeURIComponent(prefix)}`);
  if (repo !== $("repo").value || typed !== $("search").value) return; // a later search will answer
  show("refs", table(["Ref", "Tip"], page.refs.map((ref) => [link(repo, ref.ref), ref.id.slice(0, 8)]), "No ref matches."));
  if (page.next) $("refs").append(element("p", {}, "Type more to narrow the list."));
}

async function showUnlisted() {
  const repo = $("repo").value;
  const { unlisted = [] } = (await api(`repos/${encodeURIComponent(repo)}/policy`)).listing;
  if (repo !== $("repo").value) return;
  const named = unlisted.map(({ prefix, reason }) => `${short(prefix)}* (${reason ?? "by an administrator"})`);
  show("unlisted", named.length ? `Unlisted to fetches: ${named.join(", ")}` : "Fetches list every ref.");
}

const demands = {
  size: (rule) => `no file over ${bytes(rule.max_file_bytes)}`,
  secrets: () => "no secrets",
  paths: (rule) => `no change to ${rule.deny_paths.join(" ")}`,
  messages: (rule) => `messages match ${rule.message}`,
  signatures: () => "commits are signed by a listed key",
  service: (rule) => `ask ${rule.ask.url}`,
};

async function showRules(admin) {
  const repo = $("repo").value;
  const { rules } = await api(`repos/${encodeURIComponent(repo)}/rules`);
  const { violations } = admin ? await api(`repos/${encodeURIComponent(repo)}/violations`) : { violations: [] };
  if (repo !== $("repo").value) return;
  show("rules", table(["Name", "Refs", "Except", "Rule"], rules.map((rule) => [
    rule.name, rule.refs?.map(short).join(" ") ?? "all", rule.except?.join(" ") ?? "", demands[rule.kind](rule) + (rule.log_only ? " (only logged)" : ""),
  ]), "There are none."));
  show("violations", table(["When", "Ref", "Who", "Outcome", "Why"], violations.map((v) => [
    new Date(v.time).toLocaleTimeString(), short(v.ref), v.credential, v.log_only ? "logged" : "refused", v.message,
  ]), "None is remembered."));
}

async function showRef() {
  const asked = chosen;
  const path = asked.ref.split("/").map(encodeURIComponent).join("/");
  const [line, log] = await Promise.all([
    api(`repos/${encodeURIComponent(asked.repo)}/line/${path}`).catch((error) => (error.status === 404 ? null : Promise.reject(error))),
    api(`repos/${encodeURIComponent(asked.repo)}/log/${path}?limit=50&partial=true`),
  ]);
  if (asked !== chosen) return;
  show("packs", ...(line ? describe(line) : [element("p", {}, "This ref does not exist.")]));
  const id = (hex) => (/^0+$/.test(hex) ? "none" : hex.slice(0, 8));
  show("log", table(["When", "Move", "Who"], log.entries.map((entry) => [
    new Date(entry.time).toLocaleTimeString(), `${id(entry.old)} ${entry.forced ? "⇏" : "→"} ${id(entry.new)}`, entry.pusher,
  ]), "No moves are on record."),
  ...(log.lost_before ? [element("p", {}, `A part of the log was lost, so moves from before ${new Date(log.lost_before).toLocaleString()} may be missing.`)] : []));
}

function describe(line) {
  const size = line.packs.reduce((sum, pack) => sum + pack.bytes, 0);
  return [
    element("p", {}, `${number(line.packs.at(-1)?.last ?? 0)} positions in ${line.packs.length} packs, ${bytes(size)}`),
    ...line.bases.map((base) => element("p", {}, `on ${short(base.ref)} up to position ${number(base.position)}`)),
    ...(line.packs.length ? [levels(line.packs)] : []),
  ];
}

// askForToken loads the page again if it has shown anything, so that the next token sees nothing of the last one's.
function askForToken(why) {
  delete sessionStorage.token;
  if (isSignedIn) {
    sessionStorage.why = why;
    document.querySelector("main").hidden = true;
    return location.reload();
  }
  $("sign-in").hidden = false;
  document.querySelector("main").hidden = $("sign-out").hidden = true;
}

async function start() {
  $("sign-out").hidden = false;
  const me = await api("whoami");
  const admin = me.access === "admin";
  if (isSignedIn) return;
  isSignedIn = $("sign-in").hidden = true;
  document.querySelector("main").hidden = false;
  for (const section of document.querySelectorAll("section")) section.hidden = section.matches("#browse") !== isRepoPage;
  if (isRepoPage) return void (isLive ? repeat(showRepo, 5000, "view") : attempt(showRepo));
  for (const section of document.querySelectorAll(".admin")) section.hidden = !admin;
  if (admin) {
    repeat(showActivity, 1000, "rates", "waits", "queue", "hot", "slowest", "heaviest");
    repeat(showStatus, 5000, "health", "advice", "nodes", "groups");
  }
  insist(() => showRepos(admin)); // With no majority this fails, and the status is shown all the same.
}

async function showRepos(admin) {
  const { repos } = await api("repos?stale=true");
  if (repos.length === 0) return;
  show("repos", ...repos.map(({ name }) => element("a", { href: `${root}/${name.includes("/") ? "" : "coppice/"}${name}` }, name)));
  show("repo", ...repos.map((repo) => element("option", {}, repo.name)));
  const rules = () => showRules(admin);
  $("search").oninput = () => attempt(showRefs, "refs");
  $("repo").onchange = () => {
    const { name, trunk } = repos[$("repo").selectedIndex];
    for (const id of ["refs", "unlisted", "rules", "violations"]) show(id);
    choose(name, trunk);
    attempt(showRefs, "refs");
    attempt(rules, "rules", "violations");
  };
  $("repo").onchange();
  repeat(showRef, 2000, "packs", "log");
  repeat(showUnlisted, 2000, "unlisted");
  repeat(rules, 5000, "rules", "violations");
}

$("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const token = $("token").value.replace(/^[\s"'‘’“”]+|[\s"'‘’“”]+$/g, "");
  $("token").value = "";
  if (!/^[!-~]+$/.test(token)) return show("problem", "That is no token: it has a blank, or a character that is not ASCII.");
  sessionStorage.token = token;
  insist(start);
};
$("sign-out").onclick = () => {
  delete sessionStorage.token;
  location.reload();
};
show("problem", sessionStorage.why ?? "");
delete sessionStorage.why;
if (sessionStorage.token) insist(start);
else askForToken();
