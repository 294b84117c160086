# Under load and TLS, the certificate changes, a node is killed, and rights are taken from open connections.
from lib import *
import lib,ssl,urllib.request
d=tempfile.mkdtemp(); atexit.register(shutil.rmtree,d); sh=lambda x:subprocess.run(x,shell=True,check=True,cwd=d,capture_output=True)
ec='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2'
for n in ('ca','other'): sh(f'openssl req -x509 {ec} -keyout {n}.key -out {n}.pem -subj /CN={n}')
def issue(n): sh(f'openssl req -x509 {ec} -CA ca.pem -CAkey ca.key -keyout k2 -out c2 -subj /CN={n} -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE; mv k2 key; mv c2 cert')
issue('one'); ctx=ssl.create_default_context(cafile=d+'/ca.pem'); os.environ['HOLDFAST_TLS_CA']=d+'/ca.pem'
def connect(s,port,user='default',pw='pw'): s.s=ctx.wrap_socket(socket.create_connection(('127.0.0.1',port),10),server_hostname='127.0.0.1'); s.f=s.s.makefile('rb'); assert s('AUTH',user,pw)=='OK'
Conn.__init__=connect; plain=urllib.request.urlopen; urllib.request.urlopen=lambda u,**k:plain(u.replace('http:','https:'),context=ctx,**k)
admin=user('default','rights=["read","write","scan","operate","backup"]'); wide=user('t','acl="~a* ~b* &a* &b* &__key* +@all"')+user('copier','rights=["backup"]')
c=Cluster(3,3,3,'notify_keyspace_events="KEA"',admin+wide,29000,['--tls-cert',d+'/cert','--tls-key',d+'/key','--tls-ca',d+'/ca.pem'])
for port,text in [(29000,b'PING\r\n'),(29200,b'GET /status HTTP/1.0\r\n\r\n')]:
    s=socket.create_connection(('127.0.0.1',port),3); s.sendall(text)
    try: print('in the clear:',s.recv(70))
    except OSError as e: print('in the clear:',e)
print('wrong authority:',c.run('backup','--out',c.d+'/no','--tls-ca',d+'/other.pem')[1][-130:])
f=c.spawn('backup','--follow','--out',c.d+'/h','--user','copier',log='f'); counts=[0,0]
def w(i):
    k=c.conn(i=i)
    while not done: counts[isinstance(k('MSET','a1',1,'b1',1),Err)]+=1
done=False; ts=[threading.Thread(target=w,args=(i,)) for i in range(3)]; [t.start() for t in ts]
time.sleep(2); issue('two'); time.sleep(4); done=True; [t.join() for t in ts]; print('answered, failed:',counts,[c.conn(i=i).s.getpeercert()['subject'][0][0][1] for i in range(3)])
K={}
for name,cmds in dict(blpop=[('BLPOP','bq',0)],xread=[('XREAD','BLOCK',0,'STREAMS','bs','$')],sub=[('SUBSCRIBE','bc')],ssub=[('SSUBSCRIBE','bc')],events=[('PSUBSCRIBE','__key*')],multi=[('MULTI',),('GET','bv')],across=[('MULTI',),('GET','a1'),('GET','bv')],script=[('MULTI',),('EVAL',"return redis.call('GET','b{a1}')",1,'a1')]).items():
    K[name]=k=c.conn('t',1); [k.send(*x) for x in cmds]; k.s.settimeout(2)
time.sleep(1); c.users(admin+user('t','acl="~a* &a* &__key* +@all"')); c.kill(0); time.sleep(4); c.start(0); c.ready()
for x in [('RPUSH','bq','SECRET'),('XADD','bs','*','f','SECRET'),('PUBLISH','bc','SECRET'),('SPUBLISH','bc','SECRET'),('MSET','bv','SECRET','b{a1}','SECRET','bSECRET',1)]: insist(c,*x)
for name,k in K.items():
    got=[]
    try:
        if name in('multi','across','script'): k.send('EXEC')
        while 1: got.append(k.read())
    except (OSError,EOFError) as e: print(name,'LEAK' if 'SECRET' in str(got) else 'held',str(got)[-150:],type(e).__name__)
print('the element is still there:',insist(c,'LLEN','bq')); print('follower without its user:',f.poll(),open(c.d+'/f.log').read()[-150:])
print(c.run('rewind','--from',c.d+'/h','--to','latest','--out',c.d+'/r')[0],c.run('restore-tags','a1','--from',c.d+'/r','--to','127.0.0.1:29001','--to-tls-ca',d+'/ca.pem','--to-password-file',c.d+'/pw','--apply')[1][-120:])
