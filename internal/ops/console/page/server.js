// Reads from the console's server.

/** @param {number} ms */
export const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));
/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));

// The server answers at once, even while it waits for a ledger.
const patienceMs = 12_000;
const firstReadingMs = 200;
/** The pause between two requests for one thing. */
export const pollMs = 1000;

/**
 * Returns the server's latest reading of something, waiting if it has none yet.
 * @type {(path: string) => Promise<any>}
 */
export async function get(path) {
  for (; ; await pause(firstReadingMs)) {
    const signal = AbortSignal.timeout(patienceMs);
    try {
      const response = await fetch(path, { headers: { Authorization: `Bearer ${location.hash.slice(1)}` }, signal });
      if (!response.ok) throw new Error(await response.text());
      if (response.status !== 204) return await response.json();
    } catch (error) {
      if (signal.aborted) throw new Error(`The console's server has not answered for ${patienceMs / 1000} s.`);
      throw error instanceof TypeError ? new Error("The console's server cannot be reached. See whether it still runs.") : error;
    }
  }
}
