#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "resp/commands/keyless.h"
#include "resp/commands/other_clients.h"
#include "resp/commands/privileges.h"

namespace tercet::resp {
namespace {

constexpr size_t kMaxNameBytes = 1024;
constexpr std::string_view kBadName =
    "ERR Client names cannot contain spaces, newlines or special characters, or pass 1024 bytes.";

bool IsName(std::string_view name) {
  return name.size() <= kMaxNameBytes && std::ranges::all_of(name, [](char c) { return c >= '!' && c <= '~'; });
}

// A failure leaves the connection's user as it was.
bool LogIn(const Request& request, const Credential& credential, Reply& reply) {
  const auto& [args, client, host, verdict] = request;
  if (verdict.permit) {
    client.permit = verdict.permit;
    client.login = {credential.user, credential.password};
    return true;
  }
  if (verdict.error.starts_with("WRONGPASS")) {
    host.activity().denials.Add({Denial::Reason::kAuth, std::string(args[0])},
                                credential.user.value_or(auth::kDefaultUser), client, false,
                                host.runtime().WallClock());
  }
  reply.Error(verdict.error);
  return false;
}

Credential ParseAuth(Args args) { return {args.size() == 3 ? std::optional(args[1]) : std::nullopt, args.back()}; }

void Auth(const Request& request, Reply& reply) {
  if (request.args.size() > 3) return reply.Error(kSyntaxError);
  if (LogIn(request, ParseAuth(request.args), reply)) reply.Ok();
}

void Greet(const Client& client, const Host& host, Reply& reply) {
  reply = Reply(client.protocol);
  reply.Map(7);
  reply.Bulk("server");
  reply.Bulk("tercet");
  reply.Bulk("version");
  reply.Bulk(kRedisVersion);
  reply.Bulk("proto");
  reply.Integer(static_cast<int64_t>(client.protocol));
  reply.Bulk("id");
  reply.Integer(static_cast<int64_t>(client.id));
  reply.Bulk("mode");
  reply.Bulk(host.mode());
  reply.Bulk("role");
  reply.Bulk(host.is_primary() ? "master" : "replica");
  reply.Bulk("modules");
  reply.Array(0);
}

struct Greeting {
  std::optional<Protocol> protocol;
  std::optional<Credential> login;
  std::optional<std::string_view> name;
  std::string error;
};

Greeting ParseHello(Args args) {
  Greeting greeting;
  if (args.size() == 1) return greeting;
  const std::optional<int64_t> version = ParseInteger(args[1]);
  if (!version) return {.error = "ERR Protocol version is not an integer or out of range"};
  if (*version != 2 && *version != 3) return {.error = "NOPROTO unsupported protocol version"};
  greeting.protocol = static_cast<Protocol>(*version);
  for (size_t i = 2; i < args.size(); ++i) {
    if (Is(args[i], "auth") && i + 2 < args.size()) {
      greeting.login = {args[i + 1], args[i + 2]};
      i += 2;
    } else if (Is(args[i], "setname") && i + 1 < args.size()) {
      greeting.name = args[++i];
    } else {
      return {.error = fmt::format("ERR Syntax error in HELLO option '{}'", Excerpt(args[i]))};
    }
  }
  if (greeting.name && !IsName(*greeting.name)) return {.error = std::string(kBadName)};
  return greeting;
}

void Hello(const Request& request, Reply& reply) {
  const auto& [args, client, host, verdict] = request;
  const Greeting greeting = ParseHello(args);
  if (!greeting.error.empty()) return reply.Error(greeting.error);
  if (greeting.login && !LogIn(request, *greeting.login, reply)) return;
  if (!client.permit) {
    return reply.Error(
        "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH <user> "
        "<pass> option can be used to authenticate the client and select the RESP protocol version at the same time");
  }
  if (greeting.name) client.name = *greeting.name;
  client.protocol = greeting.protocol.value_or(client.protocol);
  Greet(client, host, reply);
}

void SetName(std::string& field, std::string_view name, Reply& reply) {
  if (!IsName(name)) return reply.Error(kBadName);
  field = name;
  reply.Ok();
}

void SetInfo(std::string_view field, std::string_view value, Client& client, Reply& reply) {
  const bool name = Is(field, "lib-name");
  if (!name && !Is(field, "lib-ver")) return reply.Error(fmt::format("ERR Unrecognized option '{}'", Excerpt(field)));
  SetName(name ? client.library : client.library_version, value, reply);
}

void ClientCommand(const Request& request, Reply& reply) {
  const Args args = request.args;
  Client& client = request.client;
  const auto is = [&](std::string_view name, size_t words) { return args.size() == words && Is(args[1], name); };
  if (is("id", 2)) return reply.Integer(static_cast<int64_t>(client.id));
  if (is("getname", 2)) return client.name.empty() ? reply.Null() : reply.Bulk(client.name);
  if (is("setname", 3)) return SetName(client.name, args[2], reply);
  if (is("setinfo", 4)) return SetInfo(args[2], args[3], client, reply);
  if (Is(args[1], "list")) return ListClients(request, reply);
  if (Is(args[1], "kill")) return KillClients(request, reply);
  if (!is("info", 2)) return reply.Error(UnknownSubcommand(args));
  reply.Verbatim(client.card->Line() + '\n');
}

void ReadOnly(const Request& request, Reply& reply) {
  const auto& [args, client, host, verdict] = request;
  if (args.size() > 2 || (args.size() == 2 && !Is(args[1], "local"))) {
    return reply.Error(fmt::format("{}: READONLY has no option '{}'", kSyntaxError, Excerpt(args.back())));
  }
  client.read_mode = {.from_backup = true};
  if (args.size() == 2) client.read_mode.local_since = host.runtime().Now();
  reply.Ok();
}

void ReadWrite(const Request& request, Reply& reply) {
  request.client.read_mode = {};
  reply.Ok();
}

void Ping(const Request& request, Reply& reply) {
  if (request.args.size() > 2) return reply.Error(WrongArity("ping"));
  request.args.size() == 1 ? reply.Status("PONG") : reply.Bulk(request.args[1]);
}

void Echo(const Request& request, Reply& reply) { reply.Bulk(request.args[1]); }

void Select(const Request& request, Reply& reply) {
  if (request.args[1] == "0") return reply.Ok();
  reply.Error(ParseInteger(request.args[1]) ? "ERR SELECT is not allowed in cluster mode" : kNotAnInteger);
}

// The library at the other end is still the same.
void Reset(const Request& request, Reply& reply) {
  Client& client = request.client;
  client = {.id = client.id,
            .address = client.address,
            .permit = request.host.initial_permit(),
            .library = client.library,
            .library_version = client.library_version,
            .via_gateway = client.via_gateway,
            .card = client.card};
  reply.Status("RESET");
}

void Quit(const Request& request, Reply& reply) {
  request.client.quit = true;
  reply.Ok();
}

void Asking(const Request& /*request*/, Reply& reply) { reply.Ok(); }

// clang-format off
constexpr auto kConnectionRows = std::to_array<Command>({
    {.name = "auth", .arity = -2, .group = Group::kLogin, .verb = Verb::kAuth, .answer = Auth,
     .summary = "Presents a password."},
    {.name = "hello", .arity = -1, .group = Group::kLogin, .verb = Verb::kHello, .answer = Hello,
     .summary = "Picks RESP2 or RESP3. Options: AUTH, SETNAME."},
    {.name = "quit", .arity = -1, .group = Group::kLogin, .verb = Verb::kQuit, .answer = Quit,
     .summary = "Closes the connection, after its replies."},
    {.name = "reset", .arity = 1, .group = Group::kLogin, .verb = Verb::kReset, .answer = Reset,
     .summary = "Makes the connection as new."},
    {.name = "ping", .arity = -1, .group = Group::kConnection, .answer = Ping, .in_multi = true,
     .summary = "Returns PONG, or its argument."},
    {.name = "echo", .arity = 2, .group = Group::kConnection, .answer = Echo, .in_multi = true,
     .summary = "Returns its argument."},
    {.name = "select", .arity = 2, .group = Group::kConnection, .answer = Select,
     .summary = "Selects database 0, the only one."},
    {.name = "asking", .arity = 1, .group = Group::kConnection, .verb = Verb::kAsking, .answer = Asking,
     .summary = "Comes before a command that is repeated after an ASK error."},
    {.name = "readonly", .arity = -1, .group = Group::kConnection, .answer = ReadOnly,
     .summary = "Lets a backup answer reads. Option: LOCAL."},
    {.name = "readwrite", .arity = 1, .group = Group::kConnection, .answer = ReadWrite,
     .summary = "Ends READONLY."},
    {.name = "client", .arity = -2, .group = Group::kConnection, .answer = ClientCommand,
     .summary = "ID, INFO, LIST, KILL, GETNAME, SETNAME or SETINFO."},
});
// clang-format on

}  // namespace

std::span<const Command> ConnectionCommands() { return kConnectionRows; }

Reply RunKeyless(const Command& command, Args args, Client& client, const Host& host, const Verdict& verdict) {
  Reply reply(client.protocol);
  client.card->OnSubcommand(PrivilegeOf(command, args));
  command.answer({args, client, host, verdict}, reply);
  // Those that a transaction may hold change nothing about the client.
  if (!command.in_multi) client.card->Show(client);
  return reply;
}

std::optional<Credential> LoginIn(const Command& command, Args args) {
  if (command.verb == Verb::kHello) return ParseHello(args).login;
  if (command.verb != Verb::kAuth || args.size() > 3) return std::nullopt;
  return ParseAuth(args);
}

}  // namespace tercet::resp
