// root is the path under which a proxy serves Coppice, or empty.
export const root = new URL("..", import.meta.url).pathname.slice(0, -1);

// call asks the API, with the token that was typed in. It returns the document, and whether another page follows.
export async function call(path, accept = "application/json", options = {}) {
  const answer = await fetch(`${root}/api/${path}`, { ...options, headers: { Authorization: `Bearer ${sessionStorage.token}`, Accept: accept } });
  const body = await answer.json();
  if (!answer.ok) throw Object.assign(new Error(body.error ?? body.errors?.[0].message ?? body.message), { status: answer.status });
  return { body, more: /rel="next"/.test(answer.headers.get("Link")) };
}

export const api = async (path) => (await call(`v1/${path}`)).body;
export const post = (path, body) => call(`v1/${path}`, undefined, { method: "POST", body: JSON.stringify(body) });
