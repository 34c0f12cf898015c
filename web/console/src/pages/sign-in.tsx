import { useState } from "preact/hooks";
import { ApiError, checkKey } from "../api.js";
import { useWindowValue } from "../hooks.js";
import { dropKey, KEY_REFUSED, keyProblem, parseKey, setKey } from "../key.js";
import { Logo, Problem } from "../parts/basics.js";

export function SignInPage() {
  const [typed, setTyped] = useState("");
  const error = useWindowValue("keychange", () => keyProblem);
  const submit = (event: Event) => {
    event.preventDefault();
    const key = parseKey(typed);
    if (key instanceof Error) return dropKey(key);
    checkKey(key).then(
      () => setKey(key),
      (why: ApiError) => dropKey(why.status === 401 ? KEY_REFUSED : why),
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
