// root is the path under which a proxy serves Coppice, or empty.
export const root = new URL("..", import.meta.url).pathname.slice(0, -1);

// A node that is paused never answers. Reading a repository may take longer than our own API does.
const patienceOf = (path) => (path.startsWith("v1/") ? 20 : 90);

// call asks the API, with the token that was typed in. It returns the document, and whether another page follows.
export async function call(path, accept = "application/json", options = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}`, Accept: accept };
  const answer = await fetch(`${root}/api/${path}`, { ...options, headers, signal: AbortSignal.timeout(1000 * patienceOf(path)) })
    .catch((error) => Promise.reject(new Error(`The node does not answer (${error.message}).`)));
  const body = await answer.json().catch(() => Promise.reject(new Error(`The answer, of status ${answer.status}, is not Coppice's.`)));
  if (!answer.ok) throw Object.assign(new Error(body.error ?? body.errors?.[0].message ?? body.message), { status: answer.status });
  return { body, more: /rel="next"/.test(answer.headers.get("Link")) };
}

export const api = async (path) => (await call(`v1/${path}`)).body;
export const post = (path, body) => call(`v1/${path}`, undefined, { method: "POST", body: JSON.stringify(body) });
