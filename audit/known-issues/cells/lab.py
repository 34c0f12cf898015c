"""What the scripts of this folder share: clusters of several cells, etcd, a shim that makes system calls hang, and verdicts."""
import base64, collections, concurrent.futures, os, sys, traceback, urllib.request
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from cell import *

CONTROL = '--control' in sys.argv
ETCD = os.environ.get('ETCD') or shutil.which('etcd') or '.tools/bin/etcd'
S3 = os.environ.get('S3S_FS') or shutil.which('s3s-fs') or '.tools/bin/s3s-fs'

SHIM = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
/* While the file $HANG_FLAG exists, a sync of anything under $HANG_UNDER does not return. */
static void hang(int fd) {
    const char *flag = getenv("HANG_FLAG"), *under = getenv("HANG_UNDER");
    char link[64], path[4096] = {0};
    if (!flag || access(flag, F_OK)) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, under, strlen(under)))
        while (!access(flag, F_OK)) usleep(20000);
}
int fsync(int fd) { hang(fd); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd); }
int fdatasync(int fd) { hang(fd); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
/* NAME.test is 127.0.0.1. While the file $NO_DNS/NAME.test exists, its lookup fails after 10 s, as glibc's does by default. */
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    if (name && strstr(name, ".test")) {
        char flag[4096];
        snprintf(flag, sizeof flag, "%s/%s", getenv("NO_DNS"), name);
        if (!access(flag, F_OK)) { sleep(10); return EAI_AGAIN; }
        name = "127.0.0.1";
    }
    return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}
'''


def shim():
    if not os.path.exists(RUN + '/shim.so'):
        subprocess.run(['cc', '-shared', '-fPIC', '-xc', '-', '-o', RUN + '/shim.so', '-ldl'], input=SHIM.encode(), check=True)
    return RUN + '/shim.so'


def tally(items): return dict(collections.Counter(items))
def touch(path): open(path, 'w').close()


def at_once(work, items, threads=32):
    with concurrent.futures.ThreadPoolExecutor(threads) as pool: return list(pool.map(work, items))


class Lab(Cell):
    url = f'http://127.0.0.1:{BASE + 98}'

    def __init__(s, flags=''): super().__init__('lab', flags=flags)

    def start_etcd(s):
        peer = f'http://127.0.0.1:{BASE + 99}'
        s.procs['etcd'] = subprocess.Popen(
            [ETCD, '--data-dir', s.dir + '/etcd', '--listen-client-urls', s.url, '--advertise-client-urls', s.url, '--listen-peer-urls', peer,
             '--initial-advertise-peer-urls', peer, '--initial-cluster', 'default=' + peer], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert until(lambda: s.listed() is not None)
        return s

    def start_s3(s):
        """Serves s3://bucket, and returns the environment with which a host reaches it."""
        os.makedirs(s.dir + '/s3/bucket', exist_ok=True)
        s.procs['s3'] = subprocess.Popen([S3, '--host', '127.0.0.1', '--port', str(BASE + 96), '--access-key', 'a', '--secret-key', 'b', s.dir + '/s3'],
                                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        return dict(AWS_ENDPOINT=f'http://127.0.0.1:{BASE + 96}', AWS_ALLOW_HTTP='true', AWS_ACCESS_KEY_ID='a', AWS_SECRET_ACCESS_KEY='b', AWS_REGION='x')

    def listed(s):
        body = {k: base64.b64encode(v).decode() for k, v in dict(key=b'/ironfield/cells/', range_end=b'/ironfield/cells0').items()}
        try: pairs = json.load(urllib.request.urlopen(s.url + '/v3/kv/range', json.dumps(body).encode(), 3)).get('kvs', [])
        except OSError: return None
        return [int(base64.b64decode(pair['key'])[17:]) for pair in pairs]

    def join(s, n, cell, peers, flags='', **more): s.start(n, peers=peers, flags=f'--cell {cell} --etcd {s.url} {flags}', **more)

    def cell(s, cell, hosts, flags=''):
        for n in hosts: s.join(n, cell, hosts, flags)
        assert until(lambda: s.problems(hosts[0]) == [] and cell in s.listed()), s.problems(hosts[0])

    def healthy(s, n, seconds=40): return until(lambda: s.problems(n) == [], seconds)

    def admin(s, n, *words):
        done = subprocess.run([BIN, 'admin', '--url', 'http://' + s.address(n, 'api'), '--key', s.key, *map(str, words)], capture_output=True, text=True)
        s.said = (done.stderr or done.stdout).strip().split('\n')[-1]
        return done.returncode == 0

    def make(s, n, key=None, cell=None, **spec):
        body = {'spec': {'start_timeout_s': 0, 'abandon_after_s': 3600, 'seed': 1, **spec}, **({} if cell is None else {'cell': cell})}
        status, made = s.request(n, 'POST', '/v1/matches', body, {'Idempotency-Key': key} if key else {}, 30)
        s.said = made
        return made if status == 201 else None

    def end(s, n, id): return s.request(n, 'POST', f'/v1/matches/{id}/end')[0] == 200
    def look(s, n, ids, tail='', timeout=30): return tally(at_once(lambda id: s.request(n, 'GET', f'/v1/matches/{id}{tail}', timeout=timeout)[0], ids))

    def results(s, n, cell=None, timeout=30):
        """The ids of all the results in a cell's feed, or the status of the answer that failed."""
        ids, cursor = set(), ''
        while True:
            status, page = s.request(n, 'GET', f'/v1/feed?cursor={cursor}' + ('' if cell is None else f'&cell={cell}'), timeout=timeout)
            if status != 200: return status
            if not page['events']: return ids
            ids, cursor = ids | {event['status']['id'] for event in page['events'] if event['kind'] == 'result'}, page['cursor']

    def has_results(s, n, ids, cell=None, timeout=30):
        found = s.results(n, cell, timeout)
        return isinstance(found, set) and set(ids) <= found


def id_of(made): return made['status']['id']
def client(its_pass): return Client(its_pass['ticket'], [edge['tcp'] for edge in its_pass['edges'] if edge.get('tcp')])


def main(cases):
    """A case returns the sentences that say what is wrong. An exception means that the scene could not be set."""
    name = sys.argv[1] if len(sys.argv) > 1 else ''
    if name not in cases: print('cases:', *cases); sys.exit(2)
    try: wrong = [it for it in cases[name]() if it]
    except Exception: traceback.print_exc(); print('NO VERDICT: the scene could not be set'); sys.exit(2)
    print('BUG: ' + '; '.join(wrong) if wrong else 'OK')
    sys.exit(1 if wrong else 0)
