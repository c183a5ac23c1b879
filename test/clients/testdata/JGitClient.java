// A Git client built on JGit: see README.md.

import java.io.File;
import java.util.Arrays;
import org.eclipse.jgit.api.*;
import org.eclipse.jgit.transport.*;

public class JGitClient {
  static CredentialsProvider password(String url) throws Exception {
    URIish uri = new URIish(url);
    return uri.getPass() == null ? null : new UsernamePasswordCredentialsProvider(uri.getUser(), uri.getPass());
  }

  public static void main(String[] args) throws Exception {
    File dir = new File(args[1]);
    if (args[0].equals("clone")) {
      CloneCommand clone = Git.cloneRepository().setDirectory(dir).setURI(args[2]).setCredentialsProvider(password(args[2]));
      int depth = Integer.parseInt(args[3]);
      (depth > 0 ? clone.setDepth(depth) : clone).call();
      return;
    }
    Git git = Git.open(dir);
    CredentialsProvider password = password(git.getRepository().getConfig().getString("remote", "origin", "url"));
    if (args[0].equals("fetch")) {
      FetchCommand fetch = git.fetch().setTagOpt(TagOpt.FETCH_TAGS).setRemoveDeletedRefs(true).setCredentialsProvider(password);
      int depth = Integer.parseInt(args[2]);
      (depth > 0 ? fetch.setDepth(depth) : fetch).call();
      return;
    }
    PushCommand push = git.push().setCredentialsProvider(password).setRefSpecs(Arrays.stream(args).skip(2).map(RefSpec::new).toList());
    for (PushResult result : push.call()) {
      for (RemoteRefUpdate update : result.getRemoteUpdates()) {
        if (update.getStatus() != RemoteRefUpdate.Status.OK && update.getStatus() != RemoteRefUpdate.Status.UP_TO_DATE) {
          throw new Exception(update.toString());
        }
      }
    }
  }
}
