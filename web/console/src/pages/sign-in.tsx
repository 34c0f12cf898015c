import { useState } from "preact/hooks";
import { ApiError, checkKey, setKey } from "../api.js";
import { Logo, Problem } from "../parts/basics.js";

export function SignInPage() {
  const [key, setTyped] = useState("");
  const [error, setError] = useState<Error>();
  const submit = (event: Event) => {
    event.preventDefault();
    checkKey(key.trim()).then(
      () => setKey(key.trim()),
      (why: ApiError) => setError(why.status === 401 ? new Error("That key was refused.") : why),
    );
  };
  return (
    <form class="card sign-in" onSubmit={submit}>
      <Logo />
      <label for="key">API key</label>
      <input
        id="key"
        type="password"
        autocomplete="current-password"
        required
        autofocus
        onInput={(event) => setTyped(event.currentTarget.value)}
      />
      <Problem error={error} />
      <button class="primary">Open the console</button>
      <p>
        <code>ironfield keys show DIR --scope read-only</code> prints a key, as do the scopes
        matchmaker and operator. It is kept until this tab closes.
      </p>
    </form>
  );
}
