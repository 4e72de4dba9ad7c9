import { useEffect, useState } from "preact/hooks";
import { get } from "../api";

interface User {
  name: string;
  role: string;
  by: string;
}

/** Says who is signed in, if that is a person and not a token. */
export function SignedIn() {
  const [user, setUser] = useState<User>();
  useEffect(() => void get<User>("user", AbortSignal.timeout(60_000)).then(setUser, () => undefined), []);
  if (user?.by !== "oidc" && user?.by !== "proxy") return null;
  return (
    <form id="user" class="muted" method="post" action="auth/sign-out">
      {user.name} ({user.role}) {user.by === "oidc" && <button>Sign out</button>}
    </form>
  );
}
