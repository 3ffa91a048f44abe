// snapshot SOCKET SOURCE COMMAND...: runs the command on a directory or a put, which it reads from
// the node's memory. The snapshot's path is added as the last argument.
#include <plasmid/snapshot.h>
#include <sys/wait.h>
#include <unistd.h>

#include <iostream>
#include <string>
#include <vector>

int complain(const plasmid::Error& error) {
  std::cerr << name_of(error.code) << ": " << error.message << '\n';
  return 125;
}

int main(int argc, char** argv) {
  if (argc < 4) return 2;
  plasmid::Result<plasmid::Client> client = plasmid::Client::connect(argv[1]);
  if (!client) return complain(client.error());
  const plasmid::Result<plasmid::Snapshot> snapshot = plasmid::Snapshot::take(*client, argv[2]);
  if (!snapshot) return complain(snapshot.error());
  if (!snapshot->note().empty()) std::cerr << snapshot->note() << '\n';

  std::string path = snapshot->path();
  std::vector<char*> command(argv + 3, argv + argc);
  command.insert(command.end(), {path.data(), nullptr});
  const pid_t child = fork();
  if (child == 0) {
    execvp(command.front(), command.data());
    _exit(127);
  }
  int status = 0;
  if (child < 0 || waitpid(child, &status, 0) != child) return 1;
  const plasmid::Result<> checked = snapshot->check();
  if (!checked) return complain(checked.error());
  return status == 0 ? 0 : 1;
}
