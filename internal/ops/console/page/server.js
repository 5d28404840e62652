// Reads from the console's server.

/** @param {number} ms */
export const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));
/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/** @type {(path: string, patienceMs: number) => Promise<any>} */
export async function get(path, patienceMs) {
  const signal = AbortSignal.timeout(patienceMs);
  try {
    const response = await fetch(path, { headers: { Authorization: `Bearer ${location.hash.slice(1)}` }, signal });
    if (!response.ok) throw new Error(await response.text());
    return await response.json();
  } catch (error) {
    throw signal.aborted ? new Error(`The console's server has not answered for ${patienceMs / 1000} s.`) : error;
  }
}
